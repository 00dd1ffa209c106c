use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::num::NonZeroU32;

use socket2::{Domain, Socket, Type};
use tidewatch_client::api::Problem;
use tidewatch_node::{Config, Limits};

use crate::rig::{PATIENCE, Rig, submission, until};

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
fn at_the_limit_the_oldest_stranger_makes_way_and_a_gauge_keeps_its_connection() {
    let rig = Rig::with(Limits { connections: NonZeroU32::new(8).unwrap(), ..Limits::default() });
    let post = |number| {
        let body = submission(&[rig.reading(0, number, 0)]);
        format!("POST /v1/entries?wait_ms=30000 HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len())
    };
    let is_saved = |mut stream: &TcpStream, number| {
        stream.write_all(post(number).as_bytes()).unwrap();
        let mut answer = BufReader::new(stream).lines().map(Result::unwrap);
        answer.next().is_some_and(|line| line.ends_with("200 OK"))
    };
    let (gauge, copier) = (connect(&rig, ""), connect(&rig, ""));
    assert!(is_saved(&gauge, 1));
    // Anyone can copy an entry from the log, so to hand one in proves nothing.
    assert!(is_saved(&copier, 1));

    let mut strangers: Vec<_> = (0..20).map(|_| connect(&rig, "")).collect();
    assert_eq!(rig.get("/livez").status(), 200);
    until_closed(copier);
    // With the gauge, the newest seven would make eight.
    strangers.drain(..13).for_each(|stranger| drop(until_closed(stranger)));
    (&gauge).write_all(b"GET /livez HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
    assert!(until_closed(gauge).contains("HTTP/1.1 200"));
}

fn connect_from(rig: &Rig, host: u8) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 3, 0, host], 0)).into()).unwrap();
    socket.connect(&rig.address.into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    TcpStream::from(socket)
}

/// Whether a gauge's reading is saved, if so many strangers come between its connection and its request.
fn gets_past(rig: &Rig, number: u64, strangers: std::ops::Range<u8>) -> bool {
    let mut gauge = connect_from(rig, 1);
    let _strangers: Vec<_> = strangers.map(|host| connect_from(rig, host)).collect();
    assert_eq!(rig.get("/livez").status(), 200);

    let body = submission(&[rig.reading(0, number, 0)]);
    let head = format!("connection: close\r\ncontent-length: {}", body.len());
    _ = write!(gauge, "POST /v1/entries?wait_ms=30000 HTTP/1.1\r\n{head}\r\n\r\n{body}");
    let mut answer = String::new();
    _ = gauge.read_to_string(&mut answer);
    answer.starts_with("HTTP/1.1 200")
}

/// Until its first reading arrives, nothing tells a gauge from the strangers.
#[test]
#[should_panic(expected = "the newcomer was closed")]
fn known_issue_a_gauge_on_a_slow_link_gets_past_strangers_with_as_many_addresses_as_connections() {
    let rig = Rig::with(Limits { connections: NonZeroU32::new(8).unwrap(), ..Limits::default() });
    assert!(gets_past(&rig, 1, 2..30), "the newcomer was closed");
}

#[test]
fn a_gauge_that_connects_again_gets_past_strangers_with_any_number_of_addresses() {
    let rig = Rig::with(Limits { connections: NonZeroU32::new(8).unwrap(), ..Limits::default() });
    assert!(gets_past(&rig, 1, 0..0));
    assert!(gets_past(&rig, 2, 2..30), "the gauge was closed");
}

#[test]
#[should_panic(expected = "the reader was closed")]
fn known_issue_a_reader_of_a_public_log_outlasts_strangers() {
    outlast_strangers(None);
}

#[test]
fn a_reader_with_a_token_outlasts_strangers_with_any_number_of_addresses() {
    let mut tokens = tempfile::NamedTempFile::new().unwrap();
    tokens.write_all(b"0123456789abcdef").unwrap();
    outlast_strangers(Some(tokens.path().into()));
}

fn outlast_strangers(tokens: Option<std::path::PathBuf>) {
    let limits = Limits { connections: NonZeroU32::new(8).unwrap(), ..Limits::default() };
    let rig = Rig::with_marks_and(Config { tokens, limits, ..Config::default() });
    let mut reader = connect_from(&rig, 1);
    let ask = "GET /v1/log HTTP/1.1\r\nauthorization: Bearer 0123456789abcdef\r\n";
    write!(reader, "{ask}\r\n").unwrap();
    reader.read_exact(&mut [0; 12]).unwrap();
    let _strangers = Vec::from_iter((2..30).map(|host| connect_from(&rig, host)));
    assert_eq!(rig.get("/livez").status(), 200);
    _ = write!(reader, "{ask}connection: close\r\n\r\n");
    assert!(until_closed(reader).contains("HTTP/1.1 200"), "the reader was closed");
}

#[test]
fn a_hoarder_at_the_address_of_many_gauges_keeps_no_newcomer_out() {
    let rig = Rig::with(Limits { connections: NonZeroU32::new(4).unwrap(), ..Limits::default() });
    let body = submission(&Vec::from_iter((0..3).map(|sensor| rig.reading(sensor, 1, 0))));
    let (mut gateway, head) = (connect_from(&rig, 2), format!("content-length: {}", body.len()));
    write!(gateway, "POST /v1/entries?wait_ms=30000 HTTP/1.1\r\nconnection: close\r\n{head}\r\n\r\n{body}")
        .unwrap();
    assert!(until_closed(gateway).starts_with("HTTP/1.1 200"));

    let _hoard = [2; 3].map(|host| connect_from(&rig, host));
    assert!(gets_past(&rig, 2, 0..0), "one address has had a newcomer closed");
}

#[test]
fn a_request_that_cannot_be_parsed_is_told_why_in_json() {
    let rig = Rig::serving();
    let long = |start: &str| format!("{start}{}", "x".repeat((16 << 10) - start.len()));
    let requests = [
        ("400", "nonsense\r\n\r\n".into()),
        ("400", "GET /livez HTTP/1.1\r\nno colon\r\n\r\n".into()),
        ("400", "POST /v1/entries HTTP/1.1\r\ncontent-length: many\r\n\r\n".into()),
        ("400", "POST /v1/entries HTTP/1.0\r\ntransfer-encoding: chunked\r\n\r\n".into()),
        ("431", long("GET /livez HTTP/1.1\r\nx: ")),
        ("431", long("GET /")),
        ("431", format!("GET /livez HTTP/1.1\r\n{}\r\n", "x: y\r\n".repeat(101))),
    ];
    for (code, request) in requests {
        let answer = until_closed(connect(&rig, &request));
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        assert_eq!(head.split(' ').nth(1), Some(code), "{answer}");
        assert!(head.contains(&format!("application/json\r\ncontent-length: {}", body.len())), "{answer}");
        assert!(!serde_json::from_str::<Problem>(body).unwrap().retry);
    }
}

#[test]
fn one_stolen_key_cannot_fill_the_queue_for_a_busy_protocol() {
    let rig = Rig::serving();
    let post = |sensor| {
        let body = submission(&[rig.reading(sensor, 1, 0)]);
        let head = format!("connection: close\r\ncontent-length: {}", body.len());
        connect(&rig, &format!("POST /v1/entries?wait_ms=30000 HTTP/1.1\r\n{head}\r\n\r\n{body}"))
    };
    // Strangers from one address are served in order, so this returns once earlier requests have been read.
    let catch_up = || assert_eq!(rig.get_however_old("/v1/log").status(), 200);

    let stuck = rig.script();
    let _thief: Vec<_> = (0..1200).map(|_| post(0)).collect();
    catch_up();
    let gauge = post(1);
    catch_up();
    drop(stuck);
    assert!(until_closed(gauge).starts_with("HTTP/1.1 200"));
}

/// The protocol checks each signature, so a gauge waits for every entry that is queued before its own.
#[test]
fn a_stolen_key_gets_no_more_than_one_full_run_ahead_of_a_gauge() {
    let rig = Rig::serving();
    let post = |sensor, numbers: std::ops::Range<u64>| {
        let body = submission(&Vec::from_iter(numbers.map(|number| rig.reading(sensor, number, 0))));
        let head = format!("connection: close\r\ncontent-length: {}", body.len());
        connect(&rig, &format!("POST /v1/entries?wait_ms=30000 HTTP/1.1\r\n{head}\r\n\r\n{body}"))
    };
    // Each of these takes a turn, and a full run is read in a few.
    let catch_up = || (0..50).for_each(|_| assert_eq!(rig.get_however_old("/v1/log").status(), 200));

    let stuck = rig.script();
    let _thief: Vec<_> = (0..8).map(|run| (post(0, 64 * run + 1..64 * run + 65), catch_up())).collect();
    let gauge = post(1, 1..2);
    catch_up();
    drop(stuck);
    let answer = until_closed(gauge);
    assert!(answer.contains("\"index\":64,"), "{answer}");
}
