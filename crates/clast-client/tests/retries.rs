//! Timeouts and retries, against a server with scripted responses.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use clast_client::{Client, ClientConfig, ClientError};

/// Answers one request with each of `bodies`, with status 200 and `byte_delay` before each byte.
fn start_server(bodies: &'static [&str], byte_delay: Duration) -> ClientConfig {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || -> std::io::Result<()> {
        for body in bodies {
            let (mut stream, _) = listener.accept()?;
            stream.read_exact(&mut [0])?;
            let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
            write!(stream, "HTTP/1.1 200 OK\r\n{headers}\r\n\r\n")?;
            for byte in body.bytes() {
                thread::sleep(byte_delay);
                stream.write_all(&[byte])?;
            }
            stream.read_to_end(&mut Vec::new())?;
        }
        Ok(())
    });
    ClientConfig::new(&endpoint, "key", "secret")
}

#[tokio::test]
async fn a_response_times_out_only_while_no_bytes_arrive() {
    const BODY: &str = "the whole response takes longer than the idle timeout";
    for (delay_ms, expected) in [(50, Some(BODY.into())), (60_000, None)] {
        let client = Client::new(ClientConfig {
            max_attempts: 1,
            idle_timeout: Duration::from_secs(2),
            ..start_server(&[BODY], Duration::from_millis(delay_ms))
        });
        assert_eq!(
            client.unwrap().get_object("bucket", "key").await.ok(),
            expected
        );
    }
}

#[tokio::test]
async fn only_a_transient_error_in_a_completion_body_is_retried() {
    let bodies = &[
        "<Error><Code>SlowDown</Code></Error>",
        "<Error><Code>InvalidPart</Code></Error>",
        "<CompleteMultipartUploadResult/>",
    ];
    let client = Client::new(start_server(bodies, Duration::ZERO)).unwrap();
    let result = client.complete_upload("bucket", "key", "id", &[]).await;
    assert!(
        matches!(&result, Err(ClientError::Status { code, .. }) if code == "InvalidPart"),
        "{result:?}"
    );
    client
        .complete_upload("bucket", "key", "id", &[])
        .await
        .unwrap();
}
