//! Reaches a host though its name server is down (as in RFC 8767), or some of its addresses are (as in RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::Target;
use crate::lookup::Resolver;

/// How long a lookup or an address has to itself, before the next way is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);

pub(crate) async fn connect(resolver: &Resolver, target: &Target) -> io::Result<TcpStream> {
    let at = |ip| vec![SocketAddr::new(ip, target.port)];
    if let Ok(ip) = target.bare_host().parse() {
        return first_to_answer(at(ip), target.patience).await;
    }
    let name = (target.bare_host().to_owned(), target.port);
    let mut lookup = pin!(resolver.look_up(&name));
    let lookup = match timeout(HEAD_START, &mut lookup).await {
        Ok(Ok(found)) => return first_to_answer(found, target.patience).await,
        Ok(failed) => std::future::ready(failed).boxed(),
        Err(_) => lookup.boxed(),
    };
    let last = Some(resolver.last(&name)).filter(|last| !last.is_empty());
    let spare = last.or(target.likely_ip.map(at)).unwrap_or_default();
    let by_name = async { first_to_answer(lookup.await?, target.patience).await };
    either(by_name, first_to_answer(spare, target.patience)).await
}

/// The first to succeed, or else the error of `main`.
async fn either<T>(
    main: impl Future<Output = io::Result<T>>,
    spare: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let (mut main, mut spare) = (pin!(main), pin!(spare));
    tokio::select! {
        outcome = &mut main => match outcome {
            Ok(value) => Ok(value),
            Err(error) => spare.await.or(Err(error)),
        },
        outcome = &mut spare => if outcome.is_ok() { outcome } else { main.await },
    }
}

async fn first_to_answer(addresses: Vec<SocketAddr>, patience: Duration) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("its name has no address");
    loop {
        attempts.extend(untried.next().map(|address| timeout(patience, TcpStream::connect(address))));
        tokio::select! {
            attempt = attempts.next() => match attempt {
                Some(Ok(Ok(stream))) => return Ok(stream),
                Some(Ok(Err(error))) => failure = error,
                Some(Err(elapsed)) => failure = elapsed.into(),
                None => return Err(failure),
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr, TcpListener};
    use std::sync::{Arc, Mutex, mpsc};

    use super::*;

    type Answers = mpsc::Sender<io::Result<Vec<SocketAddr>>>;

    /// Its name server is silent but for the answers that it is handed.
    fn resolver() -> (Resolver, Answers) {
        let (answers, asked) = mpsc::channel();
        let asked = Mutex::new(asked);
        (Resolver::new(Arc::new(move |_| asked.lock().unwrap().recv().map_err(io::Error::other)?)), answers)
    }

    fn server() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    async fn reached(resolver: &Resolver, port: u16, likely_ip: Option<IpAddr>) -> io::Result<SocketAddr> {
        let patience = Duration::from_secs(60);
        let target = Target { host: "weir.test".into(), port, likely_ip, is_tls: false, patience };
        timeout(patience, connect(resolver, &target)).await??.peer_addr()
    }

    #[tokio::test]
    async fn the_last_address_serves_while_the_name_server_fails_or_is_silent() {
        let ((resolver, answers), (_server, address)) = (resolver(), server());
        answers.send(Ok(vec![address])).unwrap();
        answers.send(Err(io::Error::other("no such name"))).unwrap();
        for _ in 0..4 {
            assert_eq!(reached(&resolver, address.port(), None).await.unwrap(), address);
        }
    }

    #[tokio::test]
    async fn a_host_that_was_never_looked_up_is_tried_at_its_likely_address() {
        let ((resolver, _answers), (_server, address)) = (resolver(), server());
        assert_eq!(reached(&resolver, address.port(), Some(address.ip())).await.unwrap(), address);
    }

    #[tokio::test]
    async fn a_name_that_has_moved_is_followed_past_an_address_that_is_dead() {
        let ((resolver, answers), (old_server, old), (_server, new)) = (resolver(), server(), server());
        answers.send(Ok(vec![old])).unwrap();
        assert_eq!(reached(&resolver, old.port(), None).await.unwrap(), old);
        drop(old_server);
        answers.send(Ok(vec![old, new])).unwrap();
        assert_eq!(reached(&resolver, old.port(), None).await.unwrap(), new);
    }

    #[tokio::test]
    async fn with_no_address_to_fall_back_on_the_name_servers_error_is_given() {
        let (resolver, answers) = resolver();
        answers.send(Err(io::Error::other("no such name"))).unwrap();
        assert_eq!(reached(&resolver, 1, None).await.unwrap_err().to_string(), "no such name");
    }
}
