// Package witnessrelay is a client of the witness-relay validator API.
//
// A validator uses a [Session], which retries, and gives the validator's state to each new relay
// process. [Client.Call] sends one request of any other call in docs/api.md.
package witnessrelay

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// Hash is a block hash or a witness root.
type Hash [32]byte

// PublicKey is an Ed25519 public key, or a secp256k1 address after 12 zero bytes.
type PublicKey [32]byte

const addressOffset = 12

// AddressKey returns the key of the producer with a secp256k1 address.
func AddressKey(address [20]byte) (key PublicKey) {
	copy(key[addressOffset:], address[:])
	return key
}

// String returns 64 hexadecimal digits.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText accepts hexadecimal digits in either case, with or without 0x.
func (h *Hash) UnmarshalText(text []byte) error {
	decoded, err := decodeHex(text)
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("hash %q is not 64 hexadecimal digits", text)
	}
	*h = Hash(decoded)
	return nil
}

// String returns 64 hexadecimal digits, or 40 for an address.
func (k PublicKey) String() string {
	return strings.TrimPrefix(Hash(k).String(), strings.Repeat("00", addressOffset))
}

// MarshalText implements [encoding.TextMarshaler].
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText accepts a key or an address, in the notation of a [Hash].
func (k *PublicKey) UnmarshalText(text []byte) error {
	switch decoded, err := decodeHex(text); {
	case err == nil && len(decoded) == len(k):
		*k = PublicKey(decoded)
	case err == nil && len(decoded) == len(k)-addressOffset:
		*k = AddressKey([20]byte(decoded))
	default:
		return fmt.Errorf("public key %q is not 64 or 40 hexadecimal digits", text)
	}
	return nil
}

func decodeHex(text []byte) ([]byte, error) {
	return hex.DecodeString(strings.TrimPrefix(strings.ToLower(string(text)), "0x"))
}

// Block identifies a block.
type Block struct {
	Height uint64 `json:"height"`
	Hash   Hash   `json:"block_hash"`
}

// Header is a block header that the validator has authenticated.
type Header struct {
	Block
	Producer PublicKey `json:"producer"`
	// WitnessRoot is zero unless the chain states it, or the validator has persisted it after a read.
	WitnessRoot Hash `json:"witness_root,omitzero"`
}

// Turn names the producer of an inclusive range of heights. A failover has a higher Version.
type Turn struct {
	FirstHeight uint64    `json:"first_height"`
	LastHeight  uint64    `json:"last_height"`
	Producer    PublicKey `json:"producer"`
	Version     uint64    `json:"version"`
}

// View is what the validator knows of the chain, apart from its headers.
type View struct {
	// Epoch rises with each rollback below finality.
	Epoch uint64 `json:"epoch"`
	// Turns may overlap. Each height has the producer of its highest version.
	Turns []Turn `json:"turns"`
	// FinalizedHeight is the height up to which the validator needs no witness, or 0.
	FinalizedHeight uint64 `json:"finalized_height,omitzero"`
	// RosterVersion is the highest roster version that the validator knows of, or 0.
	RosterVersion uint64 `json:"roster_version,omitzero"`
}

// Witness is a complete witness, which the relay has verified against its commitment.
type Witness struct {
	Block
	// Root is the BLAKE3 hash of Bytes.
	Root  Hash
	Bytes []byte
}

// Commitment is a producer's signed statement of a block's witness.
type Commitment struct {
	Header
	WitnessLen uint64 `json:"witness_len"`
	ChainID    string `json:"chain_id"`
	// Signature is hexadecimal.
	Signature string `json:"signature"`
}

// Verdict is the result of executing a block with its witness.
type Verdict string

const (
	VerdictValid   Verdict = "valid"   // The block was executed.
	VerdictInvalid Verdict = "invalid" // The witness is wrong, which blames its producer.
	VerdictError   Verdict = "error"   // A local failure, which blames nobody.
)
