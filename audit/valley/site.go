package valley

import (
	"os"
	"path/filepath"
	"sync/atomic"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// Site is what the nodes and the project's other programs share.
type Site struct {
	Folder           string // has roster.toml, the programs' messages and valley/
	Program, Earlier string
	Settings         string // more options for `roster assemble`
	Record           *record.Record
	Roster           *proof.Roster

	NodesAreEarlier, ToolsAreEarlier atomic.Bool
	SkewMs                           atomic.Int64 // how far most nodes' clocks are ahead
}

// Keeper is an archive: its folder, where its copier listens, and where the roster says that it does.
type Keeper struct{ Name, Own, Listed string }

// South is there only under a retention, and has a front.
var North, South = Keeper{"north", Hub + ":7801", Hub + ":7801"}, Keeper{"south", Hub + ":7802", Hub + ":7803"}

func (s *Site) version(isEarlier *atomic.Bool) string {
	return kit.If(isEarlier.Load(), s.Earlier, s.Program)
}

// Tool is the program that runs a command now. Followers are upgraded with the nodes.
func (s *Site) Tool(command string) string {
	return s.version(kit.If(command == "follow", &s.NodesAreEarlier, &s.ToolsAreEarlier))
}

// File is a path among the valley's keys and data, none of which outlive the run.
func (s *Site) File(name string) string { return filepath.Join(s.Folder, "valley", name) }

// Archive is the folder of the log's archive.
func (s *Site) Archive() string { return s.File(North.Name) }

// Messages is the file that keeps what a program says.
func (s *Site) Messages(name string) string { return filepath.Join(s.Folder, name+".log") }

// OpenMessages opens that file, to add to it.
func (s *Site) OpenMessages(name string) *os.File {
	return kit.Must(os.OpenFile(s.Messages(name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
}

// Preload is the variable that loads one of preload/ into a program.
func (s *Site) Preload(name string) string { return "LD_PRELOAD=" + s.File("preload/"+name+".so") }
