// Package fronts lies to the project's own clients in the name of f nodes, which themselves vote correctly.
// A front has every true proof that its node has. The fronts act together, and change their mood every few seconds.
package fronts

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

type mood string

const (
	lags     mood = "lags"     // shows true seals, which keep coming, but lagMs late
	forges   mood = "forges"   // changes a digit or a bit of a true answer
	borrows  mood = "borrows"  // answers with true proofs of something else
	invents  mood = "invents"  // makes proofs up
	swallows mood = "swallows" // takes entries, and never hands them on
	refuses  mood = "refuses"
	babbles  mood = "babbles"
	behaves  mood = "behaves"
)

const lagMs = 8000

// Fronts are all those of a valley.
type Fronts struct {
	*valley.Valley
	MustLag   atomic.Bool
	transport http.RoundTripper
	present   atomic.Value
	requests  atomic.Int64
}

type front struct {
	*Fronts
	node  int
	lock  sync.Mutex
	seals []*proof.Seal               // one for each 100 ms
	past  map[string][]*record.Answer // true answers about each sensor, and under "" to any nonce
}

// Start opens the fronts that the setup calls for, if any.
func Start(v *valley.Valley, transport http.RoundTripper) *Fronts {
	all := &Fronts{Valley: v, transport: transport}
	all.present.Store(behaves)
	for _, node := range v.Fronted() {
		f := &front{Fronts: all, node: node, past: map[string][]*record.Answer{}}
		server := &http.Server{Handler: f, Protocols: plainProtocols()}
		go server.Serve(kit.Must(net.Listen("tcp", valley.FrontHTTP(node))))
		go f.serveCoap()
		go f.keepSeals()
		if v.Office {
			go f.keepFloods()
		}
	}
	go func() {
		for dice := v.Dice(9051); ; kit.Sleep(300 + dice.IntN(3000)) {
			drawn := kit.Pick(dice, lags, lags, forges, forges, borrows, borrows, invents, swallows, refuses, babbles, behaves)
			all.present.Store(kit.If(all.MustLag.Load(), lags, drawn))
		}
	}()
	return all
}

func plainProtocols() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

func (f *Fronts) mood() mood { return f.present.Load().(mood) }

func (f *Fronts) newDice() *rand.Rand { return f.Dice(int(f.requests.Add(1)) << 20) }

func (f *front) note(how mood, where string) {
	f.Record.Add(record.Event{Kind: record.Remark, Text: fmt.Sprint("a front ", how, " ", where)})
}

// get gives the node's own answer, or nil.
func (f *front) get(path string) *record.Answer {
	answer := new(record.Answer)
	return kit.If(f.fetch(path, answer), answer, nil)
}

func (f *front) fetch(path string, answer any) bool {
	response, err := (&http.Client{Transport: f.transport, Timeout: time.Second}).Get(f.HTTP(f.node) + path)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(answer) == nil && response.StatusCode == http.StatusOK
}

func (f *front) keepSeals() {
	for ; ; kit.Sleep(100) {
		if page := f.get("/v1/log?from=0&limit=1"); page != nil {
			f.lock.Lock()
			f.seals = append(f.seals, page.Seal)
			f.lock.Unlock()
		}
	}
}

func (f *front) sealOf(msAgo int) *proof.Seal {
	f.lock.Lock()
	defer f.lock.Unlock()
	if len(f.seals) == 0 {
		return new(proof.Seal)
	}
	return f.seals[max(0, len(f.seals)-1-msAgo/100)]
}

// falseReceipt is borrowed, from this sensor's last entry or from anyone's. Otherwise it is a log of this one entry,
// with the signatures of the newest true seal.
func (f *front) falseReceipt(dice *rand.Rand, how mood, sensor int, entry proof.Entry) *proof.Receipt {
	seal := *f.sealOf(0)
	if how == borrows {
		path := kit.Pick(dice, fmt.Sprint("/v1/sensors/", sensor), fmt.Sprint("/v1/receipts/", dice.Int64N(seal.Head.Size+1)))
		if answer := f.get(path); answer != nil && answer.Flat().Seal != nil {
			return &proof.Receipt{Inclusion: answer.Flat().Inclusion, Seal: answer.Flat().Seal}
		}
	}
	seal.Head.Size, seal.Head.Root = 1, proof.NewTree([]proof.Entry{entry}).Root(1)
	return &proof.Receipt{Inclusion: proof.Inclusion{Entry: entry, Path: []proof.Hex{}}, Seal: &seal}
}
