//! An encrypted key file survives a rewrite, or gets an error that is plain text. One with cheap
//! parameters is also decrypted.
#![no_main]

use std::sync::LazyLock;

use witness_relay::keys::{Keystore, Password};

static PASSWORD: LazyLock<Password> = LazyLock::new(|| {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "password").unwrap();
    Password::read(file.path()).unwrap()
});

libfuzzer_sys::fuzz_target!(|text: &str| {
    let result = Keystore::parse_text(text).and_then(|keystore| {
        let written = keystore.format_text();
        assert_eq!(Keystore::parse_text(&written).unwrap(), keystore);
        let json: serde_json::Value = serde_json::from_str(&written).unwrap();
        let costs = ["n", "r", "p", "c"].map(|name| json["crypto"]["kdfparams"][name].as_u64());
        if costs.into_iter().flatten().product::<u64>() <= 64 {
            let key = keystore.decrypt_key(&PASSWORD)?.get_public_key();
            assert!(keystore.get_stated_key().is_none_or(|stated| stated == key));
        }
        Ok(())
    });
    if let Err(error) = result {
        assert!(!format!("{error:#}").contains(char::is_control));
    }
});
