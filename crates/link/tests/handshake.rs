//! Which configurations may talk to each other, and what crosses the wire.

use std::time::Duration;

use plimsoll_link::{Link, LinkConfig, Listener};
use plimsoll_protocol::{ErrorKind, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const SECRET: Option<&str> = Some("0123456789abcdef0123456789abcdef\n");
const OTHER_SECRET: Option<&str> = Some("fedcba9876543210fedcba9876543210");
const TEXT: &[u8; 15] = b"parcel 00000042";

fn create_link(secret: Option<&str>, allow_plaintext: bool) -> Result<Link> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, secret.unwrap_or_default()).unwrap();
    Link::new(&LinkConfig { cluster_secret_file: secret.map(|_| file.path().into()), allow_plaintext })
}

fn listen(link: &Link) -> Listener {
    link.listen(([127, 0, 0, 1], 0).into()).unwrap()
}

/// Sends `TEXT` through a relay, and returns the bytes that the client put on the wire.
async fn capture_traffic(link: Link) -> Vec<u8> {
    let (mut listener, relay) = (listen(&link), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (server_address, relay_address) = (listener.get_address(), relay.local_addr().unwrap());
    let run_client = async {
        let mut connection = link.connect(relay_address).await.unwrap();
        connection.write_all(TEXT).await.unwrap();
        connection.shutdown().await.unwrap();
    };
    let run_server = async {
        let (mut text, (mut connection, _)) = ([0; TEXT.len()], listener.accept().await);
        connection.read_exact(&mut text).await.unwrap();
        assert_eq!(&text, TEXT);
    };
    let run_relay = async {
        let (mut client_reader, mut client_writer) = relay.accept().await.unwrap().0.into_split();
        let (mut server_reader, mut server_writer) =
            TcpStream::connect(server_address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut server_reader, &mut client_writer).await });
        let mut captured = Vec::new();
        while let length @ 1.. = client_reader.read_buf(&mut captured).await.unwrap() {
            let _ = server_writer.write_all(&captured[captured.len() - length..]).await;
        }
        captured
    };
    tokio::join!(run_client, run_server, run_relay).2
}

#[tokio::test]
async fn traffic_is_encrypted_exactly_when_a_secret_is_given_without_allow_plaintext() {
    for (secret, allow_plaintext, is_readable) in
        [(None, false, true), (SECRET, true, true), (SECRET, false, false)]
    {
        let captured = capture_traffic(create_link(secret, allow_plaintext).unwrap()).await;
        let contains = |text: &[u8]| captured.windows(text.len()).any(|window| window == text);
        assert_eq!(contains(TEXT), is_readable);
        assert!(!contains(b"0123456789abcdef"));
    }
}

#[tokio::test]
async fn different_configurations_are_refused_at_both_ends() {
    let configurations =
        [(None, false), (SECRET, false), (SECRET, true), (OTHER_SECRET, false), (OTHER_SECRET, true)];
    for server in configurations {
        let server_link = create_link(server.0, server.1).unwrap();
        let mut listener = listen(&server_link);
        let address = listener.get_address();
        let accepted = tokio::spawn(async move { listener.accept().await.0.read_u8().await.unwrap() });
        for client in configurations.into_iter().filter(|&client| client != server) {
            let error = create_link(client.0, client.1).unwrap().connect(address).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::InvalidAuthorization, "{client:?} to {server:?}: {error}");
        }
        // The first connection that the listener yields is this one.
        let mut connection = server_link.connect(address).await.unwrap();
        connection.write_u8(7).await.unwrap();
        connection.flush().await.unwrap();
        assert_eq!(accepted.await.unwrap(), 7);
    }
}

#[tokio::test]
async fn foreign_greeting_is_refused_by_name() {
    let link = create_link(None, false).unwrap().with_handshake_timeout(Duration::from_secs(1));
    for (greeting, expected) in [
        (&b"HTTP/1.1 400 Bad Request"[..], "not a Plimsoll cluster port"),
        (b"PLIMSOLL\xFF\x00", "protocol version 255"),
        (b"", "no handshake within 1s"),
    ] {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let answer = async {
            let (mut stream, _) = server.accept().await.unwrap();
            stream.write_all(greeting).await.unwrap();
            stream
        };
        let error = tokio::join!(link.connect(server.local_addr().unwrap()), answer).0.unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn peer_with_other_time_zone_data_is_refused() {
    let (link, server) = (create_link(None, false).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let answer = async {
        let ((mut stream, _), mut greeting) = (server.accept().await.unwrap(), [0; 10]);
        stream.read_exact(&mut greeting).await.unwrap();
        stream.write_all(&[&greeting[..], b"2025b   "].concat()).await.unwrap();
        stream
    };
    let error = tokio::join!(link.connect(server.local_addr().unwrap()), answer).0.unwrap_err();
    assert!(error.message.contains("time zone data 2025b"), "{error}");
}

#[tokio::test]
async fn silent_client_does_not_delay_others() {
    let link = create_link(SECRET, false).unwrap().with_handshake_timeout(Duration::from_secs(3600));
    let mut listener = listen(&link);
    let _silent_client = TcpStream::connect(listener.get_address()).await.unwrap();
    let connect = async { tokio::join!(link.connect(listener.get_address()), listener.accept()).0 };
    tokio::time::timeout(Duration::from_secs(30), connect).await.unwrap().unwrap();
}

#[tokio::test]
async fn listening_off_loopback_requires_a_secret() {
    for allow_plaintext in [false, true] {
        let error =
            create_link(None, allow_plaintext).unwrap().listen(([0, 0, 0, 0], 0).into()).err().unwrap();
        assert!(error.message.contains("--cluster-secret-file is required"), "{error}");
    }
}

#[test]
fn short_secret_is_refused() {
    let error = create_link(Some("password\n"), false).err().unwrap();
    assert!(error.message.contains("holds 8 bytes, expected 32 or more"), "{error}");
}
