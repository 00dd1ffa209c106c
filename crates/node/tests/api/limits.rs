use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::num::NonZeroU32;

use tidewatch_client::api::{LINES, Problem};
use tidewatch_node::Limits;

use crate::rig::{PATIENCE, Rig, decode, submission, until};

fn connect(rig: &Rig, sent: &str) -> TcpStream {
    let mut stream = TcpStream::connect(rig.address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(sent.as_bytes()).unwrap();
    stream
}

/// All that the node says before it hangs up.
fn until_closed(mut stream: TcpStream) -> String {
    let mut said = Vec::new();
    if let Err(error) = stream.read_to_end(&mut said) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
    String::from_utf8_lossy(&said).into()
}

#[test]
fn silent_and_dripping_clients_are_hung_up_on() {
    let rig = Rig::with(Limits { idle_s: NonZeroU32::new(3).unwrap(), ..Limits::default() });
    let silent = connect(&rig, "");
    let silent_http_2 = connect(&rig, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    let half_a_body = connect(&rig, "POST /v1/entries HTTP/1.1\r\ncontent-length: 99\r\n\r\n{");
    let mut dripping = connect(&rig, "GET /livez HTTP/1.1\r\nx: ");

    // At one byte in 5 ms, its headers would not reach their limit within the test's patience.
    until(|| dripping.write_all(b"x").is_err());
    assert_eq!(until_closed(silent), "");
    until_closed(silent_http_2);
    assert!(until_closed(half_a_body).starts_with("HTTP/1.1 408"));
}

#[test]
fn connections_past_the_limit_are_turned_away() {
    let rig = Rig::with(Limits { connections: NonZeroU32::new(8).unwrap(), ..Limits::default() });
    let is_served = || {
        let mut stream = connect(&rig, "");
        let asked = stream.write_all(b"GET /livez HTTP/1.1\r\nconnection: close\r\n\r\n");
        asked.is_ok() && until_closed(stream).starts_with("HTTP/1.1 200")
    };
    let mut held = Vec::new();
    while is_served() {
        held.push(connect(&rig, ""));
        assert!(held.len() <= 8);
    }
    drop(held);
    until(is_served);
}

#[test]
fn readers_that_take_nothing_cannot_crowd_out_gauges() {
    let rig = Rig::with(Limits { reading_mb: NonZeroU32::MIN, ..Limits::default() });
    rig.fill(2048);
    let mut deaf = Vec::new();
    until(|| {
        deaf.push(connect(&rig, &"GET /v1/log HTTP/1.1\r\n\r\n".repeat(100)));
        rig.get("/v1/log").status() == 503
    });
    assert_eq!(rig.submit(&[rig.reading(1, 1, 0)], 30_000).0, 200);
    assert_eq!(rig.get("/readyz").status(), 200);
    drop(deaf);
    until(|| rig.get("/v1/log").status() == 200);
}

#[test]
fn waiting_submissions_are_bounded() {
    let rig = Rig::with(Limits { submitting_mb: NonZeroU32::MIN, ..Limits::default() });
    rig.script().sealing = false;
    let body = submission(&[rig.reading(0, 1, 0)]) + &" ".repeat(16_000);
    let mut waiting = Vec::new();
    let refused = loop {
        let response = rig.post("?wait_ms=30000", LINES, &body);
        if response.status() != 200 {
            break response;
        }
        waiting.push(response);
        assert!(waiting.len() < 64);
    };
    assert_eq!(refused.headers()["retry-after"], "1");
    assert!(matches!(decode(refused), (503, Problem { retry: true, .. })));

    drop(waiting);
    until(|| rig.post("?wait_ms=0", "*/*", &body).status() == 202);
}

/// Each answer that a client will not take holds a stream's memory, though it be only a refusal.
#[test]
fn a_client_that_asks_without_end_and_takes_no_answer_is_hung_up_on() {
    let (small, long) = (NonZeroU32::MIN, NonZeroU32::new(3600).unwrap());
    let rig =
        Rig::with(Limits { submitting_mb: small, reading_mb: small, idle_s: long, ..Limits::default() });
    let frame = |kind: u8, flags: u8, stream: u32, body: &[u8]| {
        [&[0, 0, body.len() as u8, kind, flags], &stream.to_be_bytes()[..], body].concat()
    };
    let window_of_one_byte = frame(4, 0, 0, &[0, 4, 0, 0, 0, 1]);
    let request = |at: u32| frame(1, 5, 2 * at + 1, &[0x82, 0x86, 0x04, 2, b'/', b'x']);
    let mut greedy = connect(&rig, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    greedy.write_all(&window_of_one_byte).unwrap();
    // It may be cut off before it has asked them all.
    _ = greedy.write_all(&Vec::from_iter((0..4000).flat_map(request)));
    until_closed(greedy);
    assert_eq!(rig.submit(&[rig.reading(1, 1, 0)], 30_000).0, 200);
}
