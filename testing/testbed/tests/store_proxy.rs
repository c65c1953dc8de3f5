//! The proxy's limits, over real connections. Times are only checked from below, which no load can upset.

use std::io::{BufRead, BufReader, Read, Write, copy, sink};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use lazyjoin_testbed::store_proxy::{Kind, StoreLimits, StoreProxy};
use lazyjoin_testbed::wait_until;

const BYTES: usize = 1_000_000;

/// Reads an HTTP message, and returns its first line and the length of its body.
fn receive(connection: &TcpStream) -> (String, u64) {
    let mut reader = BufReader::new(connection);
    let head: Vec<_> =
        (&mut reader).lines().map(Result::unwrap).take_while(|it| !it.is_empty()).collect();
    let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    (head[0].clone(), copy(&mut reader.take(length.unwrap()), &mut sink()).unwrap())
}

fn send(mut connection: &TcpStream, first_line: &str, bytes: usize) {
    let head = format!("{first_line}\r\nconnection: close\r\ncontent-length: {bytes}\r\n\r\n");
    connection.write_all(&[head.into_bytes(), vec![0; bytes]].concat()).unwrap();
}

/// Its server answers one request with twice the bytes that it was sent.
fn proxy(limits: StoreLimits) -> StoreProxy {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let server = listener.local_addr().unwrap();
    thread::spawn(move || {
        let connection = listener.accept().unwrap().0;
        send(&connection, "HTTP/1.1 200 OK", 2 * receive(&connection).1 as usize);
    });
    StoreProxy::start("127.0.0.1:0".parse().unwrap(), server, limits).unwrap()
}

fn put(proxy: &StoreProxy) -> TcpStream {
    let connection = TcpStream::connect(proxy.address()).unwrap();
    send(&connection, "PUT /lake/t/job/day/0 HTTP/1.1", BYTES);
    connection
}

#[test]
fn both_bodies_are_slowed_and_counted_and_the_answer_is_late() {
    let proxy = proxy(StoreLimits {
        latency_seconds: [0.2; 2],
        connection_bytes_per_second: 10e6,
        ..StoreLimits::NONE
    });
    let began = Instant::now();
    assert_eq!(receive(&put(&proxy)), ("HTTP/1.1 200 OK".into(), 2 * BYTES as u64));
    assert!(began.elapsed() >= Duration::from_millis(499));
    let tally = proxy.counts().0["t/job/"][&Kind::Put];
    assert_eq!([tally.requests, tally.bytes_in, tally.bytes_out], [1, 1_000_000, 2_000_000]);
}

#[test]
fn a_request_beyond_the_rate_is_refused_after_its_whole_body() {
    let proxy = proxy(StoreLimits { writes_per_second: 0.0, ..StoreLimits::NONE });
    assert!(receive(&put(&proxy)).0.contains("200") && receive(&put(&proxy)).0.contains("503"));
    let tally = proxy.counts().0["t/job/"][&Kind::Put];
    assert_eq!([tally.requests, tally.throttled, tally.bytes_in], [2, 1, 2_000_000]);
}

#[test]
fn a_request_can_fail_or_hang() {
    let failing = proxy(StoreLimits { failed_share: 1.0, ..StoreLimits::NONE });
    assert!(receive(&put(&failing)).0.contains("500"));
    assert_eq!(failing.counts().sum(&[Kind::Put], |it| it.failed), 1);

    let hanging = proxy(StoreLimits { hung_share: 1.0, ..StoreLimits::NONE });
    let mut connection = put(&hanging);
    let is_sent = || hanging.counts().sum(&[Kind::Put], |it| it.hung * it.bytes_in) == BYTES as u64;
    wait_until(is_sent);
    drop(hanging);
    assert_eq!(connection.read(&mut [0]).unwrap(), 0);
}
