package record

import (
	"math/rand/v2"
	"slices"

	"tidewatch/audit/kit"
)

// Load is how the gauges report.
type Load string

const (
	Busy    Load = "busy"    // each from its own address, over HTTP or CoAP, and it asks another node after 500 ms
	Bulk    Load = "bulk"    // thousands through one gateway, with one request each at a time
	Resting Load = "resting" // only when the plan says so, and nobody else gives the valley cause for a round
	Dry     Load = "dry"     // the same, but the project's programs and some cheats act now and then
)

// The sensors' ids: three on the gate's river, one for `tidewatch gauge`, one for lone readings, the odd, the cheats, and the honest.
const Rivers, SpooledSensor, Loner, FirstOdd, FirstCheat, FirstHonest = 3, 3, 4, 5, 11, 31

// StaleAfterMs is the follower's setting under a bulk load.
const StaleAfterMs = 2000

// Million is added to the values of gauges that lose power, so that no part of a row can pass for another row.
const Million = 1_000_000

// BesideTwins is the last request while the twins run. No other client asks for just this.
const BesideTwins = "/v1/log?from=0&limit=3"

// Tools have a sensor each where there are liars.
var Tools = []string{"firmware", "forgetful", "submit", "python"}

// Subscribers are gauges on MQTT. Messages to the first have a time, so it is also killed. The second is only stopped cleanly.
var Subscribers = []string{"dated", "undated"}

// Devices are a fleet's. Their names begin alike, and the last is silent for most of the run.
var Devices = []string{"d1", "d10", "d11", "d2", "d20", "d3", "d4", "d5"}

// FleetValue is the level, in millionths, of a device's live or imported row of some number. No two rows have the same.
func FleetValue(device int, number int64, isImport bool) int64 {
	return int64(1+device)*Million + kit.If[int64](isImport, Million/2, 0) + number
}

// LiveMessages is how many are published last, while both listen.
const LiveMessages = 20

// Setup is what the clients and the judge must both know of a run.
type Setup struct {
	Plan         string
	Seed         uint64
	Size, Gauges int // how many nodes, and how many honest gauges
	Load         Load
	Sites        int  // how many stretches of the valley the roster names, if any
	PeriodMs     int  // between the readings of a gauge, under a bulk load
	Untimed      bool // only the promises in which time has no part are judged

	Watched  bool // readers that call no round ask all the time, though the valley rests
	Field    bool // there are loggers and brokers
	Liars    bool // f nodes have fronts that lie to the project's programs
	Office   bool // there are packs, light and unsealed followers, histories and an archive
	Duty     bool // there are officers, followers of their rules, and outlets
	Fleet    bool // there is a gateway with many devices on one subscription, and imports into their spools
	Changes  bool // the roster changes
	Retains  bool // nodes drop what two archives hold
	Skews    bool // the plan sets the nodes' clocks
	Upgrade  bool // the run begins with an earlier program
	Forks    bool // there are more than f twins, and the log must fork
	Hangs    bool // the nodes' disks can hang
	Volatile bool // every kill of a node is a power cut
	Delays   bool // datagrams can be delayed
	Wire     bool // they are also replayed
	Erratic  bool // disks are slow by fits and starts, and clocks jump about
}

// Faults is how many nodes may lie.
func (s *Setup) Faults() int { return (s.Size - 1) / 3 }

// Quorum is how many nodes must sign a seal.
func (s *Setup) Quorum() int { return (s.Size+s.Faults())/2 + 1 }

// Nodes are the ids of all nodes.
func (s *Setup) Nodes() []int { return kit.Below(s.Size) }

// Processes are those of the nodes, and of the twins that they may get.
func (s *Setup) Processes() []int { return kit.Below(2 * s.Size) }

// Fronted are the nodes in whose name fronts lie.
func (s *Setup) Fronted() []int { return kit.Below(kit.If(s.Liars, s.Faults(), 0)) }

// Rests says whether the honest gauges wait to be told to report.
func (s *Setup) Rests() bool { return s.Load == Resting || s.Load == Dry }

// Dice gives each part of the run its own draws.
func (s *Setup) Dice(id int) *rand.Rand { return rand.New(rand.NewPCG(s.Seed, uint64(id))) }

// Patience is how long to wait for something that must happen within a limit. An untimed run only wants it in the end.
func (s *Setup) Patience(limitMs int) int { return kit.If(s.Untimed, 120_000, limitMs) }

// IsRadio says whether an honest gauge speaks CoAP.
func (s *Setup) IsRadio(sensor int) bool {
	return s.Load != Bulk && sensor%4 == 0 && sensor >= FirstHonest && sensor < FirstHonest+s.Gauges
}

// named are the sensors that come after the honest ones.
func (s *Setup) named() (names []string) {
	if s.Duty {
		names = slices.Concat(Watched, Stolen)
	}
	if s.Changes {
		names = append(names, "stolen")
	}
	if s.Field {
		for _, logger := range Loggers {
			names = append(names, logger.Name)
		}
		names = append(names, Subscribers...)
	}
	if s.Office {
		names = append(names, PackerRule)
	}
	if s.Fleet {
		names = append(names, Devices...)
	}
	return append(names, kit.If(s.Liars, Tools, nil)...)
}

// Sensors is how many the first roster has.
func (s *Setup) Sensors() int { return FirstHonest + s.Gauges + len(s.named()) }

// Sensor is that of a logger, a subscriber, a tool, a watched gauge or a stolen key.
func (s *Setup) Sensor(name string) int {
	return FirstHonest + s.Gauges + slices.Index(s.named(), name)
}

// SignsUnseen says whether one of the project's programs signs for the sensor, so that the record lacks its entries.
func (s *Setup) SignsUnseen(sensor int) bool {
	count := kit.If(s.Field, len(Subscribers), 0) + kit.If(s.Office, 1, 0) + kit.If(s.Fleet, len(Devices), 0) + kit.If(s.Liars, len(Tools), 0)
	return sensor == SpooledSensor || sensor >= s.Sensors()-count && sensor < s.Sensors()+kit.If(s.Duty, len(OnDuty), 0)
}

// SiteOf numbers a node's site, from upstream.
func (s *Setup) SiteOf(node int) int { return node % s.Size * s.Sites / s.Size }
