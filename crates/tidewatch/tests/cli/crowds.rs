//! Clients that try to fill a node's or an archive's memory, with its limits as they come.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use crate::harness::{PATIENCE, Site, eventually};

pub(crate) const PROMISED_BYTES_MAX: u64 = 128_000_000;

pub(crate) const DATA: u8 = 0;
pub(crate) const HEADERS: u8 = 1;
pub(crate) const SETTINGS: u8 = 4;
const PING: u8 = 6;
const UNKNOWN: u8 = 0x77;
pub(crate) const END_HEADERS: u8 = 4;
pub(crate) const END_BOTH: u8 = 5;

/// Requests, in HTTP/2's packed form.
const GET: &[u8] = b"\x82\x86\x04\x02/x";
pub(crate) const POST: &[u8] = b"\x83\x86\x04\x0b/v1/entries";

#[test]
fn no_crowd_of_clients_takes_a_node_past_its_memory() {
    tidewatch_node::allow_all_descriptors();
    let mut site = Site::start();
    for (what, connections, bytes) in attacks() {
        let crowd: Vec<_> = (0..connections).filter_map(|_| send(site.address(0), &bytes)).collect();
        // The valley goes on meanwhile, and the node has time to read what it was sent.
        site.submit(1, "level=1");
        drop(crowd);
        site.wait_for_status(0, |node| node.status.serving);
        let peak = site.node(0).peak_bytes();
        println!("{} MB after {what}", peak / 1_000_000);
        assert!(peak < PROMISED_BYTES_MAX, "{peak} bytes after {what}");
    }
}

#[test]
fn strangers_with_no_token_do_not_fill_an_archives_memory() {
    let site = Site::with_certificates();
    let address = tidewatch_node::free_addresses(1).expect("a free port")[0];
    site.run(&format!("keygen archive --name north --http http://{address}"), "");
    let archive =
        site.spawn(&format!("archive copy north --key archive.key --http {address} --tokens tokens"));
    let answers = || site.curl(&format!("http://{address}/")).ends_with("401").then_some(());
    eventually(|| format!("the archive: {:#?}", archive.lines()), answers);

    // The archive has read a connection's requests once it has answered the ping behind them, or has hung up.
    let unread = [requests(8000, END_BOTH, GET, &[]), frame(PING, 0, 0, b"the last")].concat();
    let connect = |_| {
        let mut stream = TcpStream::connect(address).ok()?;
        stream.set_read_timeout(Some(PATIENCE)).ok()?;
        stream.write_all(&unread).ok()?;
        let (mut reader, mut answers) = (BufReader::new(&stream), Vec::new());
        while !answers.ends_with(b"the last") && reader.read_until(b't', &mut answers).ok()? > 0 {}
        Some(stream)
    };
    let _crowd = Vec::from_iter((0..40).filter_map(connect));
    assert!(archive.peak_bytes() < PROMISED_BYTES_MAX, "{} bytes", archive.peak_bytes());
    assert!(answers().is_some());

    tidewatch_node::allow_all_descriptors();
    let mut crowds = Vec::new();
    let many_requests = ("answers that are never taken", 60, unread);
    for (what, connections, bytes) in attacks().into_iter().skip(1).chain([many_requests]).cycle().take(10) {
        crowds.extend((0..connections).filter_map(|_| send(address, &bytes)));
        eventually(|| format!("the archive after {what}"), answers);
        assert!(archive.peak_bytes() < PROMISED_BYTES_MAX, "{} bytes after {what}", archive.peak_bytes());
    }
    println!("{} MB", archive.peak_bytes() / 1_000_000);
}

fn send(address: std::net::SocketAddr, bytes: &[u8]) -> Option<TcpStream> {
    let mut stream = TcpStream::connect(address).ok()?;
    stream.set_write_timeout(Some(PATIENCE)).ok()?;
    stream.write_all(bytes).is_ok().then_some(stream)
}

/// What each attack is, its connections, and what it sends on each.
fn attacks() -> [(&'static str, usize, Vec<u8>); 5] {
    let long_headers: String = (0..95).map(|name| format!("a{name}: {}\r\n", "x".repeat(150))).collect();
    let no_body = format!("POST /v1/entries HTTP/1.1\r\ncontent-length: 9\r\n{long_headers}\r\n");
    // It pushes the next frame into a read buffer of its own.
    let filler = frame(UNKNOWN, 0, 0, &[0; 8200]);
    let drip = [frame(DATA, 0, 1, b" "), filler.clone()].concat().repeat(20_000);
    let one_byte_headers = [POST, &[0x90; 250]].concat();
    let remembered_header = [GET, b"\x40\x01a\x01b"].concat();
    [
        ("bodies that pin a buffer with each byte", 2, [requests(1, END_HEADERS, POST, &[]), drip].concat()),
        (
            "headers that unpack to eighty times their size",
            16,
            requests(2000, END_HEADERS, &one_byte_headers, &[]),
        ),
        ("headers that pin a buffer each", 1000, requests(120, END_BOTH, &remembered_header, &filler)),
        ("answers that are never taken", 2040, requests(20, END_BOTH, GET, &[])),
        ("long headers, and no body", 2040, no_body.into_bytes()),
    ]
}

/// An HTTP/2 connection that takes one byte of each answer, with `after` following each request.
pub(crate) fn requests(count: u32, flags: u8, headers: &[u8], after: &[u8]) -> Vec<u8> {
    let mut bytes =
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 1])].concat();
    for at in 0..count {
        bytes.extend(frame(HEADERS, flags, 2 * at + 1, headers));
        bytes.extend(after);
    }
    bytes
}

pub(crate) fn frame(kind: u8, flags: u8, stream: u32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
}

#[test]
fn a_length_of_time_that_overflows_is_refused_and_stops_no_node() {
    let site = Site::start();
    site.submit(0, "level=1");
    for place in ["step=@", "step=1h&since=@", "step=1h&until=@"] {
        let query = place.replace('@', "18446744073709551614s+1s+1000ms");
        let answer = ureq::get(format!("http://{}/v1/series?gauges=0&{query}", site.address(0))).call();
        assert!(matches!(answer, Err(ureq::Error::StatusCode(400))), "{query}: {answer:?}");
    }
}
