package valley

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// The authority works on a copy of the roster. Nodes and programs keep the first, and must find the changes for themselves.
func (v *Valley) office() string { return v.File("office") }

// appointHolders makes three, of whom two must sign, and the keys of any archives.
func (v *Valley) appointHolders(parts string) {
	kit.Sh(`mkdir %[1]s; cd %[1]s; for name in a b c; do '%s' keygen holder --key $name.key --name $name > %s/holder-$name.toml; done`, v.office(), v.Program, parts)
	for _, archive := range kit.If(v.Retains, []Keeper{North, South}, nil) {
		kit.Sh(`cd %s; '%s' keygen archive --key %s.key --name %[3]s --http http://%s > %[3]s.toml`, v.office(), v.Program, archive.Name, archive.Listed)
	}
}

// knowsHolders says whether the program that makes the first roster gives it an authority.
func (v *Valley) knowsHolders() bool {
	return !v.Upgrade || exec.Command(v.Earlier, "keygen", "holder", "--help").Run() == nil
}

// Adopt gives an earlier program's roster its authority, if it has none. Clients keep their old copies.
func (v *Valley) Adopt() {
	if v.knowsHolders() {
		return
	}
	kit.Sh("cd %s; '%s' roster adopt holder-*.toml", v.office(), v.Program)
	v.readRoster()
	kit.Each(v.Processes(), v.giveRoster)
}

func (v *Valley) giveRoster(p int) {
	kit.Sh(`cd %s; cp %s/roster.toml .; sed -i 's|^roster = .*|roster = "roster.toml"|' node.toml`, v.Home(p), v.office())
}

// Members are the processes of the present roster.
func (v *Valley) Members() []int { return *v.members.Load() }

// Recruit starts a process under a key of its own, and gives the part that adds it to a roster.
func (v *Valley) Recruit(p int) (part string) {
	part = v.Home(p) + "/part.toml"
	v.giveRoster(p)
	kit.Sh(`cd %s; '%s' keygen node --key node.key --udp %s --km %d > part.toml; '%[2]s' init --config node.toml`, v.Home(p), v.Program, v.UDP(p), p)
	v.Note(record.Outside, "", p)
	v.Start(p)
	return part
}

// Seat is the id that the present roster gives a process.
func (v *Valley) Seat(p int) int {
	return slices.IndexFunc(v.newest.Nodes, func(node proof.Node) bool { return node.UDP == v.UDP(p) })
}

// Propose runs these commands of `tidewatch roster`, and has two holders sign the change.
func (v *Valley) Propose(commands ...string) {
	kit.Sh("rm -f %s/change.toml", v.office())
	v.amend(commands...)
}

func (v *Valley) amend(commands ...string) {
	for _, command := range append(commands, "sign --key a.key --yes", "sign --key c.key --yes") {
		kit.Sh("cd %s; '%s' roster %s", v.office(), v.version(&v.NodesAreEarlier), command)
	}
}

// TryToApply runs `roster apply`, and gives an event that says how it went.
func (v *Valley) TryToApply() record.Event {
	event, command := record.Event{Kind: record.Applied, From: record.Now()}, exec.Command(v.version(&v.NodesAreEarlier), "roster", "apply")
	command.Dir = v.office()
	said, _ := command.CombinedOutput()
	event.Code, event.Failure = command.ProcessState.ExitCode(), string(said)
	return event
}

// Apply puts the change in force, and says whether that worked.
func (v *Valley) Apply(joiners, leavers []int) bool {
	v.Note(record.Outside, "", leavers...)
	event := v.TryToApply()
	v.readRoster()
	event.Value = int64(v.newest.Epoch)
	v.Record.Add(event)
	v.Note(record.Inside, "", joiners...)
	members := kit.Without(slices.Concat(v.Members(), joiners), leavers...)
	v.members.Store(&members)
	return event.Code == 0
}

func (v *Valley) readRoster() {
	text := string(kit.Must(os.ReadFile(v.office() + "/roster.toml")))
	v.newest = kit.Must(proof.ParseRoster(text))
	v.Record.Add(record.Event{Kind: record.Roster, Text: text})
}

// HandOutRoster replaces the programs' copy with the newest.
func (v *Valley) HandOutRoster() {
	kit.Sh("cp %s/roster.toml %s/new; mv %[2]s/new %[2]s/roster.toml", v.office(), v.Folder)
}

// GaugesPart writes the public part of some gauges, which are named by their ids from `first` on.
func (v *Valley) GaugesPart(path string, first int, keys ...ed25519.PrivateKey) string {
	var text []byte
	for i, key := range keys {
		text = fmt.Appendf(text, "[[sensor]]\nkey = \"%x\"\nname = \"g%d\"\nkm = %[2]d.0\n", key.Public(), first+i)
		if v.Duty && slices.ContainsFunc(record.Stolen, func(name string) bool { return v.Sensor(name) == first+i }) {
			text = append(text, "officer = true\nallowance = 36000\n"...)
		}
	}
	kit.Check(os.WriteFile(v.File(path), text, 0o644))
	return v.File(path)
}

// NewKeys makes so many sensors' keys that the run has not had yet.
func (v *Valley) NewKeys(count int) (keys []ed25519.PrivateKey) {
	for range count {
		keys = append(keys, ed25519.NewKeyFromSeed(proof.Pack(v.Seed, v.keysMade, [16]byte{})))
		v.keysMade++
	}
	return keys
}

// Restore follows docs/restoring.md, with the keys and disks of these nodes. No node runs.
func (v *Valley) Restore(nodes []int) {
	// A restore is dated, so the days that a plan lets pass must pass in the office too.
	clock := ""
	if v.Skews {
		clock = v.Preload("erratic") + " SLOW=" + v.Home(nodes[0]) + "/slow"
	}
	archive := kit.If(v.Office, v.Archive(), "")
	kit.Sh("cd %s; rm -rf change.toml offer-* vote-* spare", v.office())
	for _, node := range nodes {
		// A volatile disk is mounted only while its node runs.
		kit.Sh(`cd %s; sed '/^data = "mounted"/d' node.toml > stopped.toml`, v.Home(node))
		kit.Sh("cd %s; '%s' restore offer --config %s/stopped.toml > offer-%d", v.office(), v.Program, v.Home(node), node)
	}
	kit.Sh("cd %s; %s '%s' restore propose --roster roster.toml offer-* %s", v.office(), clock, v.Program, archive)
	v.amend()
	for _, node := range nodes {
		also := kit.If(v.Retains && node%2 == 0, "--also "+v.File(South.Name), "")
		vote := fmt.Sprintf("%s '%s' restore node --config %s/stopped.toml > vote-%d.json", clock, v.Program, v.Home(node), node)
		// A log that is longer than an offer holds reaches an empty node through an archive. Empty disks add nothing to that.
		spare, fill := kit.If(v.Office, archive, "spare"), ""
		for _, disk := range nodes {
			fill += fmt.Sprintf("'%s' archive copy --roster roster.toml --once --from-node %s/stopped.toml %s; ", v.Program, v.Home(disk), spare)
		}
		kit.Sh("cd %s; %s %s %s || { (%s true) || true; %s %s %s; }", v.office(), vote, archive, also, fill, vote, spare, also)
	}
	kit.Sh("cd %s; '%s' restore seal --roster roster.toml vote-*.json", v.office(), v.Program)
	v.readRoster()
	v.Note(record.Sound, "", nodes...)
	v.HandOutRoster()
}
