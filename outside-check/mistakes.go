package main

// The plan `mistakes`: what an operator can get wrong, signatures at the edge of the rules, and the cost of a rest.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"io/fs"
	"maps"
	"math/big"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"filippo.io/edwards25519"
)

// Each case is set up in a folder that has copies of the roster, of node 1's key and data, and of a follower's files.
// Without its mistake, each of these commands goes on running.
const (
	aNode     = `$T node --config node.toml`
	aFollower = `$T follow --rules rules.toml --bookmark bookmark --state state`
	aGauge    = `$T gauge --key gauge.key --spool spool`
)

var mistakes = [][2]string{
	{"", aNode}, {"", aFollower}, {"", aGauge},
	{`cp ../2/node.key .`, aNode},
	{`sed -i 's/^name = "outsider/&x/' roster.toml`, aNode},
	{`chmod 644 node.key`, aNode},
	{`echo x >> node.key`, aNode},
	{`cp ../0/node.key .; rm -r data; ln -s ../0/data data`, aNode},
	{`cp node.key roster.toml`, aNode},
	{`cp node.key node.toml`, aNode},
	{`sed -i "1i network = \"$(printf %064d 1)\"" rules.toml`, aFollower},
	{`sed -i 's/g0 = 0/g1 = 0/' rules.toml`, aFollower},
	{`echo 'below = 1.0' >> rules.toml`, aFollower},
	{`sed -i 's/above = 3.0/above = 4.0/' rules.toml`, aFollower},
	{`true`, aFollower + ` --from 1`},
	{`true`, `$T follow --rules rules.toml --state ../state`},
	{`cp gauge.key rules.toml`, aFollower},
	{`true`, `TIDEWATCH_MQTT=mqtt://user:` + password + `@host:port ` + aFollower},
	{`true`, `TIDEWATCH_MQTT=mqtts://user:` + password + `@host ` + aFollower},
	{`sed -i 's/^name = "outsider/&x/' roster.toml`, aGauge},
	{`chmod 644 gauge.key`, aGauge},
	{`sed -i 's/.$/x/' gauge.key`, aGauge},
	{`true`, `$T submit --key $(cat gauge.key) level=1`},
}

const password = "a-password-for-the-broker"

// Each of these edits breaks one of the roster's rules in docs/formats.md.
var unsound = []string{`s/^epoch = .*/epoch = 2/`, `s/^lanes = .*/lanes = 0/`, `s/^lanes = .*/lanes = 17/`, `s/^pace_ms = .*/pace_ms = 0/`, `s/^pace_ms = .*/pace_ms = 10001/`,
	`s/^name = "outsider.*/name = ""/`, `s/^name = "g1"/name = "g0"/`, `s/^name = "g1"/name = ""/`, `s/^name = "g1"/name = "g\\n"/`,
	`s/^udp = "10.91.0.2:/udp = "10.91.0.1:/`, `s/^udp = "10.91.0.2:7700/udp = "10.91.0.2:0/`, `s/^udp = "10.91.0.2:/udp = "0.0.0.0:/`,
	`s/^udp = "10.91.0.2:/udp = "224.0.0.1:/`, `s/^udp = "10.91.0.2:/udp = "255.255.255.255:/`, `s/^udp = "10.91.0.2:/udp = "localhost:/`,
	`s|//10.91.0.2:7700|//10.91.0.1:7700/|`, `s|http://10.91.0.2|https://10.91.0.2|`, `s|//10.91.0.2:|//a@10.91.0.2:|`, `s|//10.91.0.2:7700|&?a|`, `s|//10.91.0.2:7700|&#a|`}

func unsoundKeys() (edits []string) {
	mixed := must(new(edwards25519.Point).SetBytes(roster.Sensor[0].Key))
	node, other := roster.Node[0], roster.Node[1]
	for _, swap := range [][2][]byte{{roster.Sensor[0].Key, roster.Sensor[1].Key}, {roster.Sensor[0].Key, node.Key}, {node.Key, other.Key}, {node.Possession, other.Possession},
		{roster.Sensor[0].Key, torsion(1).Bytes()}, {roster.Sensor[0].Key, mixed.Add(mixed, torsion(1)).Bytes()}, {node.Key, torsion(0).Bytes()}, {node.Vote_key, pack(byte(0xc0), make([]byte, 95))}} {
		edits = append(edits, fmt.Sprintf("s/%x/%x/", swap[0], swap[1]))
	}
	return append(edits, fmt.Sprintf("s/%x/%x/; s/%x/%x/", node.Vote_key, other.Vote_key, node.Possession, other.Possession))
}

func contents(root string) map[string][32]byte {
	files := map[string][32]byte{}
	filepath.WalkDir(root, func(path string, d fs.DirEntry, _ error) error {
		if d.Type().IsRegular() {
			files[path] = sha256.Sum256(must(os.ReadFile(path)))
		}
		return nil
	})
	return files
}

// attempt records how a command ends, and whether a file that was there has changed. Code 124 means that it ran on.
func attempt(mistake, line string) {
	at := dir + "/valley/case"
	sh("rm -rf %[1]s; cp -a %[1]s-files %[1]s; cd %[1]s; %s", at, mistake)
	before, cmd := contents(at), exec.Command("sh", "-c", line)
	cmd.Dir, cmd.Env = at, append(os.Environ(), "TIDEWATCH_ROSTER=roster.toml", "T=timeout 6 "+program)
	must(cmd.StdinPipe()) // a gauge ends with its input
	out, _ := cmd.CombinedOutput()
	e := Event{Kind: map[bool]string{true: "no mistake", false: "mistake"}[mistake == ""], Proc: -1, Text: mistake + "; " + line, Code: cmd.ProcessState.ExitCode(), Failure: string(out)}
	for path, sum := range contents(at) {
		if old, was := before[path]; was && old != sum {
			e.Lacks = path
		}
		delete(before, path)
	}
	e.Lacks += strings.Join(slices.Collect(maps.Keys(before)), " ")
	record(e)
}

func torsion(times int) *edwards25519.Point {
	point, eighth := edwards25519.NewIdentityPoint(), must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))
	for range times {
		point.Add(point, eighth)
	}
	return point
}

// signAtTheEdge signs with an R that has a part of small order, is of small order, or is not encoded canonically. ZIP-215 takes all those.
// One time in four it then adds the group's order to S, which ZIP-215 refuses.
func signAtTheEdge(r *rand.Rand, key ed25519.PrivateKey, payload []byte) Hex {
	scalar := func(parts ...any) *edwards25519.Scalar {
		sum := sha512.Sum512(pack(parts...))
		return must(edwards25519.NewScalar().SetUniformBytes(sum[:]))
	}
	expanded, nonce := sha512.Sum512(key.Seed()), pick(r, scalar(r.Uint64()), edwards25519.NewScalar())
	point := new(edwards25519.Point).Add(new(edwards25519.Point).ScalarBaseMult(nonce), torsion(r.IntN(8))).Bytes()
	if r.IntN(4) == 0 { // y = p or p + 1, or x = -0
		nonce, point = edwards25519.NewScalar(), pick(r, pack(pick[byte](r, 0xed, 0xee), bytes.Repeat([]byte{0xff}, 30), pick[byte](r, 0x7f, 0xff)), pack(byte(1), make([]byte, 30), byte(0x80)))
	}
	k := scalar(point, []byte(key[32:]), tag("tidewatch/1/entry"), roster.network, payload)
	s := k.MultiplyAdd(k, must(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])), nonce).Bytes()
	if r.IntN(4) == 0 {
		order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
		slices.Reverse(s)
		slices.Reverse(order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s))
	}
	return pack(payload, point, s)
}

// edgy hands in such entries, singly and in batches, to any node.
func edgy(s, times int) {
	r, c := random(s), client(s)
	for last := uint64(0); times > 0; times-- {
		var entries []Hex
		for next := last + 1; len(entries) < pick(r, 1, 8, 64); {
			entry := signAtTheEdge(r, keys[s], reading(s, next, r.Uint32()))
			if entries = append(entries, entry); signed(entry) {
				next++
			}
		}
		last = lastOf(s, last, submit(c, anyProcess(r), "odd", 3000, false, entries...).Outcomes)
	}
}

// sent is how many bytes of UDP, with its headers, node 0 has sent to its peers since the first call.
func sent() (count int) {
	sh(`ip netns exec n0 nft list counter ip c sent >%[1]s/valley/count 2>&1 || ip netns exec n0 nft 'add table ip c; add counter ip c sent
		add chain ip c o { type filter hook output priority 0; }; add rule ip c o udp dport 7700 counter name sent'`, dir)
	text := string(must(os.ReadFile(dir + "/valley/count")))
	fmt.Sscanf(text[max(0, strings.LastIndex(text, "bytes")):], "bytes %d", &count)
	return
}

// reflect sends node 0 copies of its peers' datagrams from an address that the roster lacks, and counts the bytes that come back.
func reflect() {
	tap, stranger := openTap(), must(net.ListenUDP("udp4", &net.UDPAddr{IP: address(9090)}))
	defer syscall.Close(tap)
	buffer, e := make([]byte, 2000), Event{Kind: "reflected", Proc: -1}
	for end := now() + 4000; now() < end; {
		ask(watcher, 1, "status", "/v1/status") // this calls a round
		if size, _, err := syscall.Recvfrom(tap, buffer, syscall.MSG_DONTWAIT); err == nil && process(buffer[30:34]) == 0 {
			e.Wait += float64(must(stranger.WriteToUDP(buffer[42:size], &net.UDPAddr{IP: net.ParseIP(addr(0)), Port: 7700})))
		}
		sleep(2)
	}
	stranger.SetReadDeadline(time.Now().Add(time.Second))
	e.Code, _ = stranger.Read(buffer)
	record(e)
}

func mistakesPlan() {
	stage("all gauges at once", timely, 0, burst)
	stage("a rest", timely, 0, func() {
		sleep(5000)
		round := func() int64 { a, _ := ask(watcher, 0, "page", "/v1/log?from=0&limit=1"); return a.Seal.Head.Round }
		from, before, first := now(), sent(), round()
		sleep(42000)
		record(Event{Kind: "rested", Proc: -1, From: from, Code: int(round() - first), Wait: float64(sent() - before)})
	})
	stage("signatures at the edge", timely, 0, func() { each(firstCheat-firstOdd, func(i int) { edgy(firstOdd+i, 40) }) })
	stage("copies from a stranger", timely, 0, reflect)
	stage("a wiped node fetches those signatures", timely, 0, func() { swapDisks(nodes[:1], "empty"); mended(); outcome("checked", "status", command("status")) })
	stage("mistakes", timely, 0, func() {
		writeRules()
		stop(1)
		outcome("doubted", "status", command("status"))
		sh(`cd %s/valley; mkdir case-files; cp -a ../roster.toml rules.toml 1/node.key 1/data case-files; cd case-files; umask 077; echo %x > gauge.key
			printf 'http = "127.0.0.1:7790"\nudp = "127.0.0.1:7790"\n' > node.toml; export TIDEWATCH_ROSTER=roster.toml T='timeout 3 %s'
			echo 1 | $T gauge --key gauge.key --spool spool; %s || true`, dir, keys[spooled].Seed(), program, aFollower)
		start(1)
		must(0, command("follow", "--rules", "valley/rules.toml", "--state", "valley/state").Start())
		for _, m := range mistakes {
			attempt(m[0], m[1])
		}
		for _, edit := range append(unsound, unsoundKeys()...) {
			attempt("sed -i '"+edit+"' roster.toml", "$T roster check roster.toml")
		}
		searchForSecrets()
	})
}

func searchForSecrets() {
	secrets, said := []string{password, hex.EncodeToString(keys[spooled].Seed())}, ""
	for p := range n {
		secrets, said = append(secrets, string(must(os.ReadFile(folder(p)+"/node.key")))), said+string(must(os.ReadFile(fmt.Sprintf("%s/node-%d.log", dir, p))))
	}
	writing.Lock()
	for _, e := range events {
		said += e.Failure
	}
	writing.Unlock()
	for _, secret := range secrets {
		record(Event{Kind: "secrets", Proc: -1, Text: secret[:24], Code: strings.Count(said, secret[:24])})
	}
}

func (j *Judge) mistakes() {
	for i := range j.events {
		switch e := &j.events[i]; e.Kind {
		case "no mistake":
			j.need(e.Code == 124, "refuses", e, "it ended with %d, with nothing wrong: %.300s", e.Code, e.Failure)
		case "mistake":
			j.need((e.Code == 1 || e.Code == 2) && e.Failure != "", "refuses", e, "it ended with %d: %.300s", e.Code, e.Failure)
			j.need(e.Lacks == "", "leaves-alone", e, "it changed %s", e.Lacks)
		case "reflected":
			j.need(e.Code <= 0 && e.Wait > 0, "no-reflection", e, "%d bytes came back for %.0f", e.Code, e.Wait)
		case "secrets":
			j.need(e.Code == 0, "keeps-secrets", e, "a secret was repeated %d times", e.Code)
		case "rested": // "about 3 kB/s" is taken to allow 4
			seconds := (e.At - e.From) / 1000
			j.note(fmt.Sprintf("a rest of %.0f s had %d rounds, and cost node 0 %.0f bytes a second", seconds, e.Code, e.Wait/seconds))
			j.need(e.Code >= int(seconds/20) && e.Wait > 0 && e.Wait/seconds < 4000, "rests", e, "%d rounds and %.0f bytes", e.Code, e.Wait)
		}
	}
}
