//! Temporary.
#[macro_export]
macro_rules! tune {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<f64> = std::sync::OnceLock::new();
        *VALUE.get_or_init(|| {
            std::env::var(concat!("T_", $name)).map_or($default as f64, |it| it.parse().unwrap())
        })
    }};
}
