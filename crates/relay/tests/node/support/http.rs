//! Hand-written HTTP requests, for those that the client library would never send.

use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{TIMEOUT, TOKEN, TestNode};

pub struct RawResponse {
    pub status: u16,
    /// The status line and the headers, in lower case.
    pub head: String,
    pub json: Value,
}

impl TestNode {
    /// Sends a request line (`GET /path`), the token and `headers`, each of which ends in CRLF.
    pub async fn send_head(&self, request_line: &str, headers: &str) -> TcpStream {
        let headers = format!("Authorization: Bearer {TOKEN}\r\n{headers}");
        self.send_head_without_token(request_line, &headers).await
    }

    pub async fn send_head_without_token(&self, request_line: &str, headers: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.config.api.listen_address.as_str()).await.unwrap();
        let head = format!("{request_line} HTTP/1.1\r\nHost: relay\r\n{headers}\r\n");
        stream.write_all(head.as_bytes()).await.unwrap();
        stream
    }

    /// Sends the whole request before it reads, as simple clients do.
    pub async fn send_request(&self, request_line: &str, body: impl AsRef<[u8]>) -> RawResponse {
        let headers = format!("Content-Length: {}\r\n", body.as_ref().len());
        let mut stream = self.send_head(request_line, &headers).await;
        stream.write_all(body.as_ref()).await.unwrap();
        read_response(&mut stream).await
    }
}

/// Reads the status line and the headers, and returns them in lower case.
pub async fn read_head(stream: &mut TcpStream) -> String {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(tokio::time::timeout(TIMEOUT, stream.read_u8()).await.unwrap().unwrap());
    }
    String::from_utf8(head).unwrap().to_lowercase()
}

/// Reads a response with a JSON body.
pub async fn read_response(stream: &mut TcpStream) -> RawResponse {
    let head = read_head(stream).await;
    let body_len = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let mut body = vec![0; body_len.parse().unwrap()];
    stream.read_exact(&mut body).await.unwrap();
    let status = head.split(' ').nth(1).unwrap().parse().unwrap();
    RawResponse { status, head, json: serde_json::from_slice(&body).unwrap() }
}
