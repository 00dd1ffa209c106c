//! Nodes behind a real nginx with its default settings.

use std::net::TcpStream;
use std::process::Command;

use crate::gauges::logged;
use crate::harness::{Program, Site, eventually};

/// Puts the roster's URLs behind a proxy that listens with these `options`, and has these further `directives`.
pub(crate) fn start_proxy(site: &Site, scheme: &str, options: &str, directives: &str) -> Program {
    let address = tidewatch_node::free_addresses(1).expect("a free port")[0];
    let (mut roster, mut places) = (site.read("roster.toml"), String::new());
    for node in 0..site.nodes.len() {
        let url = format!("http://{}", site.address(node));
        roster = roster.replace(&url, &format!("{scheme}://{address}/n{node}"));
        places += &format!("location /n{node}/ {{ proxy_pass {url}/; }}");
    }
    site.write("roster.toml", &roster);
    let folders =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|it| format!("{it}_temp_path temp;"));
    let config = format!(
        "daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {}
         server {{ listen {address} {options}; {directives} {places} }} }}",
        folders.concat()
    );
    site.write("nginx.conf", &config);
    let mut nginx = Command::new("nginx");
    nginx.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default()));
    let nginx = Program::spawn(nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(site.path("")));
    eventually(|| format!("nginx: {:#?}", nginx.lines()), || TcpStream::connect(address).ok());
    nginx
}

fn clients_work_through(scheme: &str, options: &str) {
    let mut site = Site::with_certificates();
    site.start_all();
    let _proxy = start_proxy(&site, scheme, options, "ssl_certificate tls.pem; ssl_certificate_key tls.key;");
    let mut follower = site.spawn("follow --ca ca.pem --node 0");
    let roster = tidewatch_proof::Roster::load(&site.path("roster.toml")).expect("a sound roster");
    let mut curl = Command::new("curl");
    curl.args(["-sN", "--noproxy", "*", "--cacert", "ca.pem"]).current_dir(site.path(""));
    let mut stream = Program::spawn(curl.arg(format!("{}/v1/follow?from=0", roster.nodes()[1].http)));
    let receipt = site.submit(0, "--ca ca.pem level=1.25");
    follower.wait_for(":1.25");
    stream.wait_for(receipt["entry"].as_str().expect("hex"));

    site.nodes[0] = None;
    let rows = String::from_iter((0..300).map(|nth| format!("2.{nth:03}\n")));
    site.run("gauge --ca ca.pem --node 0 --key sensors/1.key --spool spool", &rows);
    follower.wait_for(":2.299");
    assert_eq!(logged(&site, 301).len(), 301);
    let table = String::from_utf8_lossy(&site.output("status --ca ca.pem", "").stdout).into_owned();
    assert_eq!(table.matches("502 Bad Gateway, from a proxy").count(), 1, "{table}");
}

#[test]
fn clients_work_through_a_proxy_that_speaks_only_http_1() {
    clients_work_through("http", "");
}

#[test]
fn clients_work_through_a_proxy_that_ends_tls() {
    clients_work_through("https", "ssl");
}

#[test]
fn clients_work_through_a_proxy_that_ends_tls_and_speaks_http_2() {
    clients_work_through("https", "ssl http2");
}
