package record

import (
	"tidewatch/audit/coap"
	"tidewatch/audit/proof"
)

// Kind says what was asked, done or seen.
type Kind string

// Entries that are handed to a node, over HTTP or CoAP.
const (
	Submit  Kind = "submit"  // an honest gauge's backlog
	Again   Kind = "again"   // saved entries whose receipts their gauge wants again
	Replay  Kind = "replay"  // a saved entry, from a stranger
	Rival   Kind = "rival"   // one of several payloads that a cheat races for one number
	Odd     Kind = "odd"     // a request that no sound gauge would make
	Forgery Kind = "forgery" // an entry that no sensor signed for this valley
	Latest  Kind = "latest"  // an old entry, shown over CoAP to ask for its sensor's last
	Stray   Kind = "stray"   // Bytes are a datagram that answers no open request
	Garbage Kind = "garbage" // a request that is not well formed
)

// Questions to a node.
const (
	Page        Kind = "page"
	Stream      Kind = "stream" // one line of /v1/follow
	Final       Kind = "final"  // a page of a node's whole log, after the last fault
	Receipt     Kind = "receipt"
	Time        Kind = "time"
	Consistency Kind = "consistency"
	Nonce       Kind = "nonce"
	Last        Kind = "last"
	List        Kind = "list" // decoded readings, which come with no proof
	Status      Kind = "status"
	Ready       Kind = "ready"
)

// What was done to a process, at some instant between From and At.
const (
	Start   Kind = "start" // Text is Earlier for the earlier program
	Kill    Kind = "kill"  // Value is the most kB that it had held
	Pause   Kind = "pause"
	Wake    Kind = "wake"
	Spoil   Kind = "spoil"   // its folder was changed while it was down; Text begins with a Disk
	Rot     Kind = "rot"     // bytes of its log were changed
	Sound   Kind = "sound"   // it has rejoined, or has its true folder back
	Fill    Kind = "fill"    // its disk was filled
	Slow    Kind = "slow"    // its volatile disk syncs slowly
	Hang    Kind = "hang"    // no sync of its volatile disk ends
	Quick   Kind = "quick"   // its syncs are as usual again
	Twin    Kind = "twin"    // a second process was given its key
	Outside Kind = "outside" // it is not in the roster yet, or is about to leave
	Inside  Kind = "inside"  // it has joined
	Stuck   Kind = "stuck"   // the plan waited in vain, as Text says
	Died    Kind = "died"    // it ended by itself with Code, and Text is the last that it said
	Synced  Kind = "synced"  // its volatile disk made Bytes durable, in the file Text
)

// The course of the run.
const (
	Began        Kind = "began"         // with Setup
	Roster       Kind = "roster"        // Text is the roster. A later one must go on from an earlier one
	Applied      Kind = "applied"       // `roster apply` ended with Code, in the epoch Value
	NewStage     Kind = "stage"         // with Stage, named by Text
	NewWeather   Kind = "weather"       // with Weather
	Clocks       Kind = "clocks"        // most nodes' are about to be Value ms ahead
	ArchiveAils  Kind = "archive ails"  // one of the two, as Text says
	ArchiveSound Kind = "archive sound" // it is about to be well again
	TwinsEnd     Kind = "twins end"     // the twins are about to be killed for good
	Due          Kind = "due"           // an honest reading was due at From, and signed at At
	Wanted       Kind = "wanted"        // a gauge began to want these entries' receipts again
	Machine      Kind = "machine"       // with Usage
	Remark       Kind = "remark"        // Text is counted in the report, and not judged
	Rested       Kind = "rested"        // a rest had Count rounds, and node 0 sent Value bytes
	Reflected    Kind = "reflected"     // a stranger got a datagram of Value bytes
	Copied       Kind = "copied"        // it sent one that it had overheard
	Secret       Kind = "secret"        // a secret was repeated Count times
	Mistake      Kind = "mistake"       // a command that must fail ended with Code, and changed the files Lacks
	NoMistake    Kind = "no mistake"    // the same command, with nothing wrong
)

// What the project's own programs were given, and what they said.
const (
	Launched     Kind = "launched"      // the program Text, which is not the earlier one
	Ended        Kind = "ended"         // the program Text, unasked or with an error
	Given        Kind = "given"         // the gauge Text has had the values up to Value
	Spilt        Kind = "spilt"         // a power cut found the Count values up to Value in the pipe of the gauge Text
	Spooled      Kind = "spooled"       // a killed gauge held Value under the number Count
	Publishing   Kind = "publishing"    // the values up to Value are about to go to the broker
	Published    Kind = "published"     // Value was the last
	SetAside     Kind = "set aside"     // Bytes are the file of skipped rows of the gauge Text
	Gauge        Kind = "gauge"         // a receipt that the gauge printed
	Forgetful    Kind = "forgetful"     // the same, of the gauge that loses its spool
	Firmware     Kind = "firmware"      // a line of the C example
	Submitted    Kind = "submitted"     // what `submit` gave for Value
	Tailed       Kind = "tailed"        // what `tail` printed
	PythonSubmit Kind = "python submit" // what Python gave for Value
	PythonLast   Kind = "python last"   // the last number of the sensor Value
	PythonFollow Kind = "python follow" // the entries from the index Value
	Follower     Kind = "follower"      // an entry that the follower printed
	Steady       Kind = "steady"        // the same, of the follower that is never stopped
	Notice       Kind = "notice"        // what the follower said of its view
	Gate         Kind = "gate"          // the gate's exit code for the rule Text
	FarGate      Kind = "far gate"      // the same, over MQTT
	SteadyGate   Kind = "steady gate"   // the same, of the steady follower
	Alert        Kind = "alert"         // a document of the follower Count, for the rule Text at the index Value, with all but its receipts in Bytes
	AllClear     Kind = "all-clear"     // the same
	Checked      Kind = "checked"       // a tool's exit code for something true
	Doubted      Kind = "doubted"       // the same, for something false
)

// The same, of the programs that an office adds.
const (
	Written         Kind = "written"           // the packer's logger wrote Value, dated Count
	Packer          Kind = "packer"            // a receipt that its gauge printed
	Light           Kind = "light"             // the follower with --light, which prints nothing
	LightGate       Kind = "light gate"        // its gate's exit code for the rule Text
	Unsealed        Kind = "unsealed"          // the follower with --unsealed, which prints nothing
	UnsealedGate    Kind = "unsealed gate"     // its gate's exit code for the rule Text
	UnsavedAlert    Kind = "unsaved alert"     // a document of the follower Count that cites readings which are not saved, with the Code of `verify`
	UnsavedAllClear Kind = "unsaved all-clear" // the same
	History         Kind = "history"           // with Inquiry and Code
	Evidence        Kind = "evidence"          // the same, as `verify` printed it
	FalseEvidence   Kind = "false evidence"    // the Code of `verify` for a file with the forgery Text
	Copier          Kind = "copier"            // a line of `archive copy`
	Archived        Kind = "archived"          // the Code of the archive's last copy, or of its audit
	Exported        Kind = "exported"          // what `archive export` printed
)

// The same, of a night's duty.
const (
	Whole      Kind = "whole"      // a follower of the log's rules that reads all and is never stopped, or its State
	Sparse     Kind = "sparse"     // the same, but light
	Restless   Kind = "restless"   // one that keeps being killed, and has a webhook
	Latecomer  Kind = "latecomer"  // one that starts at index 0 once the load has stopped
	Registers  Kind = "registers"  // Bytes are what a PLC read from the whole follower
	Announced  Kind = "announced"  // the whole follower told of its document for the rule Text at the index Value, which Count others had had
	Posted     Kind = "posted"     // the webhook's receiver took such a document
	Stated     Kind = "stated"     // an officer's command for the reason Text ended with Code, and printed Minutes
	Standing   Kind = "standing"   // the Minutes of `officer status`
	Transcript Kind = "transcript" // those of `officer log`, or of evidence as `verify` printed it
	Series     Kind = "series"     // Bytes are the watched gauges' highest levels in steps of Count ms, and raw ones if IsMarked
	Feed       Kind = "feed"       // the follower that fills a database
	Fed        Kind = "fed"        // Bytes are that database's rows
)

// The same, of a fleet on one gateway.
const (
	Gateway  Kind = "gateway"  // a line of the process that serves them all
	Importer Kind = "importer" // the same, of an import into one's spool
	Uplinked Kind = "uplinked" // the device Text has sent its rows up to the number Value, and Count old rows of it were imported
)

// Earlier marks the start of the program that an upgrade begins with.
const Earlier = "earlier"

// Disk is what becomes of a node's folder.
type Disk string

// A rotten disk has some files changed, cut or gone.
const Empty, Old, Rotten Disk = "empty", "old", "rotten"

// Event is a request with its answer, or a note. Times are in ms since 1970.
type Event struct {
	Kind     Kind
	From, At float64 `json:",omitzero"`
	Process  int     `json:",omitzero"` // Process p < n is node p, and process n + p is its twin.
	Text     string  `json:",omitzero"`
	Code     int     `json:",omitzero"` // an HTTP status, or an exit code
	Value    int64   `json:",omitzero"`
	Count    int64   `json:",omitzero"`
	Bytes    []byte  `json:",omitzero"`
	IsMarked bool    `json:",omitzero"` // a gate or a headline said "(not saved)"
	IsLate   bool    `json:",omitzero"` // a document came only after its follower had read the whole log

	Path     string        `json:",omitzero"`
	Sent     []proof.Entry `json:",omitzero"`
	WaitMs   float64       `json:",omitzero"`
	TakesOld bool          `json:",omitzero"` // the request said that an old log would do
	Answer   *Answer       `json:",omitzero"`
	Failure  string        `json:",omitzero"` // why no answer came
	Lacks    string        `json:",omitzero"` // a header that the answer should have had
	Line     int           `json:",omitzero"` // of an answer in lines: 1, 2 and so on, then -1 for its end
	ID       int64         `json:",omitzero"` // the same in all lines of one answer
	Coap     *Exchange     `json:",omitzero"`

	Setup   *Setup   `json:",omitzero"`
	Stage   *Stage   `json:",omitzero"`
	Weather *Weather `json:",omitzero"`
	Inquiry *Inquiry `json:",omitzero"`
	State   *State   `json:",omitzero"`
	Minutes *Minutes `json:",omitzero"`
	Usage   *Usage   `json:",omitzero"`
}

// Exchange is one request over CoAP and its replies, up to the first that is not an empty acknowledgement.
type Exchange struct {
	Client, Copies int
	Request        proof.Hex
	Replies        []proof.Hex
	FirstReplyAt   float64
}

// Messages decodes the request and the last reply.
func (x *Exchange) Messages() (request, reply coap.Message) {
	request, _ = coap.Decode(x.Request)
	if len(x.Replies) > 0 {
		reply, _ = coap.Decode(x.Replies[len(x.Replies)-1])
	}
	return request, reply
}

// Usage is how the machine was doing. It may explain a miss, and never excuses one.
type Usage struct {
	Load   float64
	LateMs float64 // how late the audit itself woke
	IdleMs float64 // since the machine's start, for each of the run's cores
	SyncMs float64 // what one sync took
}

// Expectation is what a stage promises about time.
type Expectation string

const (
	Free    Expectation = "no promise"
	Timely  Expectation = "timely"    // readings are saved within 3 s at p99
	Outage  Expectation = "no quorum" // nothing is saved
	Resumes Expectation = "resumes"   // a new reading is saved within 5 s
	Derived Expectation = "derived"   // the judge works it out, instant by instant, from what was done to the nodes
)

// Stage is a stretch of a plan.
type Stage struct {
	Expects    Expectation
	Ailing     bool `json:",omitzero"` // more than f disks may be hung or spoilt
	Unreadable bool `json:",omitzero"` // the reads of more than f disks hang
}

// SatelliteMs is the delay to and from a far node.
const SatelliteMs = 300

// Weather applies to the nodes' datagrams. Clients reach every process, on both sides of any cut.
type Weather struct {
	Loss   int   // percent, at each receiver
	Delay  int   // with -wire, each datagram takes from 0.3 of this to all of it, in ms
	Jitter int   // each datagram takes up to so many ms longer, at random
	Far    []int // nodes behind a satellite
	Thin   []int // nodes whose links take in 10 Mbit/s, and drop the rest
	Side   []int // nodes that deal with the second copy of each twin; all others deal with the first
	Cut    bool  // nothing passes between the sides
	Mixed  bool  // each datagram goes to a random copy of a twin, and both are heard
	Deaf   []int // processes that hear nobody
	Mute   []int // processes that nobody hears
	Aloof  []int // nodes that hear only each other, and are heard by all
	Hidden []int // nodes whose API the project's own programs cannot reach

	Reach        int   // if not 0, a node hears only those that are at most so many places away
	Swallow      []int // nodes that pass on only the small packets of others, so that a route through them seems to work
	BackhaulKbit int   // if not 0, the rate of the link between each site and the next, in each direction
}

// BackhaulQueueMs is the longest wait at a backhaul.
const BackhaulQueueMs = 400

// LongestMs is the most that a datagram is delayed.
func (w *Weather) LongestMs() int {
	return w.Delay + w.Jitter + SatelliteMs*min(1, len(w.Far)) + 2*BackhaulQueueMs*min(1, w.BackhaulKbit)
}

// Parts says whether some node cannot hear another.
func (w *Weather) Parts() bool { return w.Cut || len(w.Deaf)+len(w.Mute)+len(w.Aloof) > 0 }

// IsFair says whether nothing at all is amiss.
func (w *Weather) IsFair() bool {
	return !w.Parts() && !w.Mixed && w.Loss+w.LongestMs()+len(w.Thin)+len(w.Side)+len(w.Hidden)+w.Reach+len(w.Swallow) == 0
}
