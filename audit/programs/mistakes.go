package programs

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"filippo.io/edwards25519"

	"tidewatch/audit/clients"
	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

// Each case is set up in a folder that has copies of the roster, of node 1's key and data, and of a follower's files.
// Without its mistake, each of these commands goes on running.
const (
	aNode     = `$T node --config node.toml`
	aFollower = `$T follow --rules rules.toml --bookmark bookmark --state state`
	aGauge    = `$T gauge --key gauge.key --spool spool`
)

const password = "a-password-for-the-broker"

var mistakes = []struct{ setup, command string }{
	{"", aNode}, {"", aFollower}, {"", aGauge},
	{`cp ../2/node.key .`, aNode},
	{`sed -i 's/^name = "audit/&x/' roster.toml`, aNode},
	{`chmod 644 node.key`, aNode},
	{`echo x >> node.key`, aNode},
	{`cp ../0/node.key .; rm -r data; ln -s ../0/data data`, aNode},
	{`cp node.key roster.toml`, aNode},
	{`cp node.key node.toml`, aNode},
	{`sed -i "1i network = \"$(printf %064d 1)\"" rules.toml`, aFollower},
	{`sed -i 's/g0 = 0/g1 = 0/' rules.toml`, aFollower},
	{`echo 'below = 1.0' >> rules.toml`, aFollower},
	{`true`, aFollower + ` --from 1`},
	{`true`, `$T follow --rules rules.toml --state ../state`},
	{`cp gauge.key rules.toml`, aFollower},
	{`true`, `TIDEWATCH_MQTT=mqtt://user:` + password + `@host:port ` + aFollower},
	{`true`, `TIDEWATCH_MQTT=wss://user:` + password + `@host ` + aFollower},
	{`sed -i 's/^name = "audit/&x/' roster.toml`, aGauge},
	{`chmod 644 gauge.key`, aGauge},
	{`sed -i 's/.$/x/' gauge.key`, aGauge},
	{`true`, `$T submit --key $(cat gauge.key) level=1`},
}

// unsoundRosters are edits that each break one of the rules in docs/formats.md.
func (p *Programs) unsoundRosters() []string {
	edits := []string{
		`s/^epoch = .*/epoch = 2/`, `s/^lanes = .*/lanes = 0/`, `s/^lanes = .*/lanes = 17/`, `s/^pace_ms = .*/pace_ms = 0/`, `s/^pace_ms = .*/pace_ms = 10001/`,
		`s/^name = "audit.*/name = ""/`, `s/^name = "g1"/name = "g0"/`, `s/^name = "g1"/name = ""/`, `s/^name = "g1"/name = "g\\n"/`,
		`s|//10.91.0.2:7700|//10.91.0.1:7700/|`, `s|http://10.91.0.2|ftp://10.91.0.2|`, `s|//10.91.0.2:|//a@10.91.0.2:|`,
		`s|//10.91.0.2:7700|&?a|`, `s|//10.91.0.2:7700|&#a|`,
	}
	for _, address := range []string{"10.91.0.1:7700", "10.91.0.2:0", "0.0.0.0:7700", "224.0.0.1:7700", "255.255.255.255:7700", "localhost:7700"} {
		edits = append(edits, `s/^udp = "10.91.0.2:7700/udp = "`+address+"/")
	}
	sensor, node, other := p.Roster.Sensors[0].Key, p.Roster.Nodes[0], p.Roster.Nodes[1]
	mixed := kit.Must(new(edwards25519.Point).SetBytes(sensor))
	swap := func(sound, unsound []byte) string { return fmt.Sprintf("s/%x/%x/;", sound, unsound) }
	return append(edits,
		swap(sensor, p.Roster.Sensors[1].Key), swap(sensor, node.Key), swap(node.Key, other.Key), swap(node.Possession, other.Possession),
		swap(sensor, clients.Torsion(1).Bytes()), swap(sensor, mixed.Add(mixed, clients.Torsion(1)).Bytes()), swap(node.Key, clients.Torsion(0).Bytes()),
		swap(node.VoteKey, proof.Pack(byte(0xc0), [95]byte{})), swap(node.VoteKey, other.VoteKey)+swap(node.Possession, other.Possession))
}

// PrepareMistakes copies the files that the cases start from. Node 1 must be down.
func (p *Programs) PrepareMistakes() {
	p.writeRules()
	kit.Sh(`cd %s; mkdir case-files; cp -a ../roster.toml rules.toml 1/node.key 1/data %s case-files; cd case-files
		printf 'http = "127.0.0.1:7790"\nudp = "127.0.0.1:7790"\n' > node.toml; export TIDEWATCH_ROSTER=roster.toml T='timeout 3 %s'
		echo 1 | %[3]s gauge --key gauge.key --spool spool; %s || true`, p.File(""), p.key("gauge", record.SpooledSensor), p.Program, aFollower)
}

// MakeMistakes tries what an operator can get wrong, and then searches all messages for secrets.
func (p *Programs) MakeMistakes() {
	defer p.launch("holder of the state", p.command("follow", "--rules", "valley/rules.toml", "--state", "valley/state")).stop(syscall.SIGTERM)
	for _, mistake := range mistakes {
		p.attempt(mistake.setup, mistake.command)
	}
	for _, edit := range p.unsoundRosters() {
		p.attempt("sed -i '"+edit+"' roster.toml", "$T roster check roster.toml")
	}
	secrets, said := []string{password, string(p.KeyFile(record.SpooledSensor))}, new(strings.Builder)
	for node := range p.Size {
		secrets = append(secrets, string(kit.Must(os.ReadFile(p.File(fmt.Sprint(node, "/node.key"))))))
		said.Write(kit.Must(os.ReadFile(p.Messages(valley.NodeName(node)))))
	}
	for _, event := range p.Record.Events() {
		said.WriteString(event.Failure)
	}
	for _, secret := range secrets {
		p.Record.Add(record.Event{Kind: record.Secret, Text: secret[:24], Count: int64(strings.Count(said.String(), secret[:24]))})
	}
}

// attempt records how a command ends, and whether a file that was there has changed.
func (p *Programs) attempt(setup, line string) {
	folder := p.File("case")
	kit.Sh("rm -rf %[1]s; cp -a %[1]s-files %[1]s; cd %[1]s; %s", folder, setup)
	before, command := contents(folder), exec.Command("sh", "-c", line)
	command.Dir, command.Env = folder, append(os.Environ(), "TIDEWATCH_ROSTER=roster.toml", "T=timeout 6 "+p.Program)
	kit.Must(command.StdinPipe()) // A gauge ends with its input.
	said, _ := command.CombinedOutput()
	event := record.Event{Kind: kit.If(setup == "", record.NoMistake, record.Mistake), Text: setup + "; " + line}
	event.Code, event.Failure = command.ProcessState.ExitCode(), string(said)
	after := contents(folder)
	for path, hash := range before {
		if after[path] != hash {
			event.Lacks += path + " "
		}
	}
	p.Record.Add(event)
}

func contents(root string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	filepath.WalkDir(root, func(path string, entry fs.DirEntry, _ error) error {
		if entry.Type().IsRegular() {
			hashes[path] = sha256.Sum256(kit.Must(os.ReadFile(path)))
		}
		return nil
	})
	return hashes
}
