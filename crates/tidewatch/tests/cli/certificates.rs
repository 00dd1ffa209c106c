//! A CA, certificates and tokens for a site, made by the commands of `docs/tls.md`.

use std::process::{Command, Output};

use crate::harness::{Site, eventually};

const GUIDE: &str = include_str!("../../../../docs/tls.md");
const NEW_KEY: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";

/// The keys of a node that speaks TLS with the guide's certificate.
pub(crate) const TLS: &str = "tls.cert = '../tls.pem'\ntls.key = '../tls.key'\n";

impl Site {
    /// With `ca.pem`, `tls.pem` for loopback, their keys, and `gate.token` among the `tokens`. No node runs.
    pub(crate) fn with_certificates() -> Self {
        let site = Self::laid_out();
        let recipe = GUIDE.split("```").find_map(|block| block.strip_prefix("sh\n")).expect("a recipe");
        site.shell(&recipe.replace("192.0.2.7", "127.0.0.1"));
        site
    }

    /// Starts every node with these keys too, and gives them `https://` in the roster.
    pub(crate) fn start_with_tls(&mut self, keys: &str) {
        self.write("roster.toml", &self.read("roster.toml").replace("http://", "https://"));
        for node in 0..self.nodes.len() {
            self.configure(node, &format!("{TLS}{keys}"));
            self.start_node(node as u16);
        }
        for node in 0..self.nodes.len() {
            let lines = || format!("{:#?}", self.nodes[node].as_ref().map(|node| node.lines()));
            let ready = format!("--cacert ca.pem https://{}/v1/lag", self.address(node));
            eventually(lines, || self.curl(&ready).ends_with("200").then_some(()));
        }
    }

    /// Adds keys to a node's config.
    pub(crate) fn configure(&self, node: usize, keys: &str) {
        let config = format!("node-{node}/node.toml");
        self.write(&config, &format!("{keys}\n{}", self.read(&config)));
    }

    /// Makes `NAME.pem` and `NAME.key`.
    pub(crate) fn make_ca(&self, name: &str) {
        self.shell(&format!(
            "openssl req -x509 {NEW_KEY} -subj /CN={name} -keyout {name}.key -out {name}.pem"
        ));
    }

    /// The same under a CA, for loopback. With 0 days it expires within a second.
    pub(crate) fn issue(&self, name: &str, ca: &str, days: u32) {
        self.shell(&format!(
            "openssl req {NEW_KEY} -subj /CN={name} -keyout {name}.key -addext subjectAltName=IP:127.0.0.1 |
             openssl x509 -req -copy_extensions copy -days {days} -CA {ca}.pem -CAkey {ca}.key -out {name}.pem"
        ));
    }

    /// Writes `CA.crl`, with these certificates on it.
    pub(crate) fn revoke(&self, ca: &str, names: &[&str]) {
        self.revoke_for(ca, names, "-crldays 1");
    }

    /// The same, with these options for the list's dates.
    pub(crate) fn revoke_for(&self, ca: &str, names: &[&str], dates: &str) {
        self.write(
            "ca.cnf",
            "[ca]\ndefault_ca=it\n[it]\ndatabase=index\ncrlnumber=number\ndefault_md=sha256\n",
        );
        let tool = format!("openssl ca -config ca.cnf -cert {ca}.pem -keyfile {ca}.key");
        self.shell(": > index; echo 01 > number");
        names.iter().for_each(|name| self.shell(&format!("{tool} -revoke {name}.pem")));
        self.shell(&format!("{tool} -gencrl {dates} -out {ca}.crl"));
    }

    /// The body that `curl` gets, and then the status.
    pub(crate) fn curl(&self, words: &str) -> String {
        let output = self.try_shell(&format!("curl -s --noproxy '*' -m 60 -w '%{{http_code}}' {words}"));
        String::from_utf8_lossy(&output.stdout).into()
    }

    pub(crate) fn shell(&self, script: &str) {
        let output = self.try_shell(script);
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    }

    fn try_shell(&self, script: &str) -> Output {
        Command::new("sh").args(["-ec", script]).current_dir(self.path("")).output().expect("a shell")
    }
}
