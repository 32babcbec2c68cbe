//! One-way connections that carry chunks at the CPU cost of TLS.
//!
//! A frame is a block index and a chunk index, as little-endian `u32`, and then the chunk. A
//! heartbeat is a header of all ones without a chunk.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;

pub const CHUNK_LEN: usize = 64 << 10;
const HEADER_LEN: usize = 8;
const HEARTBEAT: [u8; HEADER_LEN] = [0xff; HEADER_LEN];

#[derive(Clone, Copy)]
pub struct Position {
    pub block_index: u32,
    pub chunk_index: u32,
}

/// AES-GCM with a public key and a constant nonce. It costs what TLS does and keeps nothing secret.
struct Cipher(LessSafeKey);

impl Cipher {
    fn new() -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[7; 16]).expect("a 128-bit key")))
    }

    /// Encrypts or decrypts: in counter mode, a second pass restores the bytes.
    fn apply_keystream(&self, chunk: &mut [u8]) {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::empty(), chunk);
        let _tag = tag.expect("a chunk is within the length limit of AES-GCM");
    }
}

/// Writes the chunks of `queue`, and a heartbeat after each idle `heartbeat_interval`.
pub async fn send_chunks(
    mut stream: TcpStream,
    mut queue: mpsc::UnboundedReceiver<(Position, Bytes)>,
    heartbeat_interval: Duration,
) -> io::Result<()> {
    let (cipher, mut frame) = (Cipher::new(), vec![0; HEADER_LEN + CHUNK_LEN]);
    loop {
        match timeout(heartbeat_interval, queue.recv()).await {
            Ok(Some((position, chunk))) => {
                frame[..4].copy_from_slice(&position.block_index.to_le_bytes());
                frame[4..HEADER_LEN].copy_from_slice(&position.chunk_index.to_le_bytes());
                frame[HEADER_LEN..].copy_from_slice(&chunk);
                cipher.apply_keystream(&mut frame[HEADER_LEN..]);
                stream.write_all(&frame).await?;
            }
            Ok(None) => return Ok(()),
            Err(_) => stream.write_all(&HEARTBEAT).await?,
        }
    }
}

pub struct ChunkReader {
    stream: TcpStream,
    cipher: Cipher,
    chunk: Vec<u8>,
}

impl ChunkReader {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, cipher: Cipher::new(), chunk: vec![0; CHUNK_LEN] }
    }

    pub async fn read_chunk(&mut self) -> io::Result<(Position, &[u8])> {
        let mut header = HEARTBEAT;
        while header == HEARTBEAT {
            self.stream.read_exact(&mut header).await?;
        }
        self.stream.read_exact(&mut self.chunk).await?;
        self.cipher.apply_keystream(&mut self.chunk);
        let header = u64::from_le_bytes(header);
        let position = Position { block_index: header as u32, chunk_index: (header >> 32) as u32 };
        Ok((position, &self.chunk))
    }
}
