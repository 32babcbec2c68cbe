# Bug 420: ordinary key files and Web3Signer setups were refused

**Found by** a language model that wrote none of the code, testing the connectors to other software on real processes.

| Symptom | Cause | Fix | Test in `tests/test_keys.py` |
|---|---|---|---|
| No signature if the first address of Web3Signer's name dropped packets | hyper-util divides only a connect timeout among addresses, and none was set | 1.5 s of the call's 2 s | `test_web3signer_is_reached_although_*` |
| No signature with over 31,536 keys | The list had to fit into 4 MiB | 32 MiB. A probe no longer hashes the list once the key is known | `test_web3signer_with_many_keys_signs` |
| No start with a client certificate of X.509 version 1 | rustls parses the own certificate to compare the keys | Only a proved mismatch is an error | `test_web3signer_accepts_a_client_certificate_of_version_1` |
| A geth file with a key of 30 or 31 bytes was refused | The ciphertext needed 32 | It is padded, as geth does | `test_reads_a_keystore_without_the_leading_zeros_of_its_key` |
| The right password of a file from ethers was wrong | ethers derives the key from its NFKC form | That form is tried second, if it differs | `test_reads_a_keystore_with_either_form_of_its_password` |
| `key encrypt` took a key from the service, and gave it to the owning group | The mode was copied without the ACL, whose mask it shows | The ACL is copied, and an inherited one removed | `test_encryption_keeps_the_access_control_list` |
