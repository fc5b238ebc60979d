//! Control messages arrive intact or not at all.

use plimsoll_link::{Channel, Connection, decode_message, encode_message};
use plimsoll_protocol::ErrorKind;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

#[test]
fn every_flipped_bit_of_a_message_is_detected() {
    let encoded = encode_message(&("delivered", 2_000_000u64));
    for bit in 0..8 * encoded.len() {
        let mut damaged = encoded.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let error = decode_message::<(String, u64)>(&damaged).unwrap_err();
        assert_eq!(error.kind, ErrorKind::ProtocolViolation);
    }
}

#[tokio::test]
async fn messages_of_every_length_around_a_frame_arrive_and_report_progress() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let server = Channel::new(Connection::Left(listener.accept().await.unwrap().0));
    let expected = Vec::from_iter((8180..8200).chain([0, 1 << 20]).map(|length| "x".repeat(length)));
    let send_messages = async {
        let mut client = Channel::new(Connection::Left(client));
        for message in &expected {
            client.send(message).await.unwrap();
        }
    };
    let ((_sender, outgoing), mut received) = (mpsc::unbounded_channel(), Vec::<Option<String>>::new());
    tokio::join!(send_messages, server.run(outgoing, |message| received.push(message)));
    assert!(received.iter().flatten().eq(&expected));
    assert!(received.iter().filter(|message| message.is_none()).count() >= 128);
}
