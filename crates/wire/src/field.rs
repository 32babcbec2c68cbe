//! The encoding of each field type, written once for measuring, encoding and decoding.
//!
//! Integers are big-endian. Decoding allocates in proportion to the frame, never to a count in it.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut, TryGetError};
use witness_commitment::{Announcement, CommitmentId, Hash, PublicKey, Signature};

use crate::FRAME_LEN_MAX;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("frame length {0} is out of range: it must be 1 to {FRAME_LEN_MAX}")]
    FrameLength(usize),
    #[error("the frame ends within a field")]
    Truncated,
    #[error("flag value {0} is neither 0 nor 1")]
    InvalidFlag(u8),
    #[error("a text field is not UTF-8")]
    InvalidText,
    /// Never returned by `decode_message`: a list skips the item, and a frame becomes `Unknown`.
    #[error("the field has a version that this release does not know")]
    UnknownVersion,
}

impl From<TryGetError> for DecodeError {
    fn from(_: TryGetError) -> Self {
        Self::Truncated
    }
}

/// Where encoded bytes go: a buffer, or a `usize` that only counts them.
pub(crate) trait Output {
    fn append_bytes(&mut self, bytes: &[u8]);
}

impl Output for BytesMut {
    fn append_bytes(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

impl Output for usize {
    fn append_bytes(&mut self, bytes: &[u8]) {
        *self += bytes.len();
    }
}

pub(crate) trait Field: Sized {
    fn encode_field(&self, output: &mut impl Output);
    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError>;
}

/// Encodes a struct as the listed fields, in that order.
macro_rules! impl_field {
    ($name:ident { $($field:tt),* }) => {
        impl $crate::field::Field for $name {
            fn encode_field(&self, output: &mut impl $crate::field::Output) {
                $($crate::field::Field::encode_field(&self.$field, output);)*
            }

            fn decode_field(input: &mut bytes::Bytes) -> Result<Self, $crate::DecodeError> {
                Ok(Self { $($field: $crate::field::Field::decode_field(input)?,)* })
            }
        }
    };
}
pub(crate) use impl_field;

macro_rules! impl_integer_field {
    ($($name:ty),*) => {$(
        impl Field for $name {
            fn encode_field(&self, output: &mut impl Output) {
                output.append_bytes(&self.to_be_bytes());
            }

            fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
                Field::decode_field(input).map(Self::from_be_bytes)
            }
        }
    )*};
}

impl_integer_field!(u8, u16, u32, u64);
impl_field!(Hash { 0 });
impl_field!(PublicKey { 0 });
impl_field!(Signature { 0 });
impl_field!(CommitmentId { height, digest });

impl<const LEN: usize> Field for [u8; LEN] {
    fn encode_field(&self, output: &mut impl Output) {
        output.append_bytes(self);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        let mut array = [0; LEN];
        input.try_copy_to_slice(&mut array)?;
        Ok(array)
    }
}

impl Field for bool {
    fn encode_field(&self, output: &mut impl Output) {
        u8::from(*self).encode_field(output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        match input.try_get_u8()? {
            value @ 0..=1 => Ok(value == 1),
            value => Err(DecodeError::InvalidFlag(value)),
        }
    }
}

/// A flag, then the value if the flag is 1.
impl<T: Field> Field for Option<T> {
    fn encode_field(&self, output: &mut impl Output) {
        self.is_some().encode_field(output);
        self.iter().for_each(|value| value.encode_field(output));
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        bool::decode_field(input)?.then(|| T::decode_field(input)).transpose()
    }
}

impl<T: Field> Field for Box<T> {
    fn encode_field(&self, output: &mut impl Output) {
        T::encode_field(self, output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        T::decode_field(input).map(Box::new)
    }
}

fn encode_list<T: Field>(items: &[T], output: &mut impl Output) {
    u16::try_from(items.len()).expect("a list fits in a frame").encode_field(output);
    items.iter().for_each(|item| item.encode_field(output));
}

/// A `u16` count, then the items. Items of an unknown version are skipped.
impl<T: Field> Field for Vec<T> {
    fn encode_field(&self, output: &mut impl Output) {
        encode_list(self, output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        let items = (0..input.try_get_u16()?).map(|_| T::decode_field(input));
        items.filter(|item| !matches!(item, Err(DecodeError::UnknownVersion))).collect()
    }
}

impl<T: Field> Field for Arc<[T]> {
    fn encode_field(&self, output: &mut impl Output) {
        encode_list(self, output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        Vec::decode_field(input).map(Arc::from)
    }
}

pub(crate) fn split_bytes(input: &mut Bytes, len: usize) -> Result<Bytes, DecodeError> {
    if len > input.len() { Err(DecodeError::Truncated) } else { Ok(input.split_to(len)) }
}

/// A `u16` length, then the bytes. Decoding does not copy them.
impl Field for Bytes {
    fn encode_field(&self, output: &mut impl Output) {
        encode_list(self, output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        let len = input.try_get_u16()?;
        split_bytes(input, len.into())
    }
}

impl Field for String {
    fn encode_field(&self, output: &mut impl Output) {
        encode_list(self.as_bytes(), output);
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        Self::from_utf8(Bytes::decode_field(input)?.into()).map_err(|_| DecodeError::InvalidText)
    }
}

/// The commitment layout's version, then its encoding with a `u16` length.
impl Field for Announcement {
    fn encode_field(&self, output: &mut impl Output) {
        Self::VERSION.encode_field(output);
        (Self::ENCODED_LEN as u16).encode_field(output);
        output.append_bytes(&self.encode());
    }

    fn decode_field(input: &mut Bytes) -> Result<Self, DecodeError> {
        match (input.try_get_u8()?, Bytes::decode_field(input)?) {
            (Self::VERSION, mut encoded) => Ok(Self::decode(&Field::decode_field(&mut encoded)?)),
            _ => Err(DecodeError::UnknownVersion),
        }
    }
}
