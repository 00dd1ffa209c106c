package main

// The plan `liars`: f nodes vote correctly, but the roster sends the project's own clients to a front that lies in their name.
// A front has its node's key for statements, and all true receipts. The fronts act together, and change their mood every few seconds.

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"lukechampine.com/blake3"
)

// A front that lags shows true seals, which keep coming, but this many ms late.
const hub, lagMs = "10.91.0.254", 8000

var (
	fronted []int
	mood    atomic.Value
	moods   = []string{"lags", "lags", "forges", "forges", "borrows", "borrows", "invents", "swallows", "refuses", "babbles", "behaves"}
	mustLag atomic.Bool
)

type Object = map[string]any

type Front struct {
	node   int
	key    ed25519.PrivateKey
	client *http.Client
	lock   sync.Mutex
	seals  []*Seal // one for each 100 ms
	lasts  map[string][]Object
}

func frontURL(p int) string  { return fmt.Sprintf("http://%s:%d", hub, 8000+p) }
func frontCoap(p int) string { return fmt.Sprintf("%s:%d", hub, 6000+p) }

func startFronts() {
	mood.Store("behaves")
	for _, p := range fronted {
		// The documents do not say how a node's key for statements comes from its file. This is all that was taken from the source.
		seed := make([]byte, 32)
		blake3.DeriveKey(seed, "tidewatch/1/node-key", must(hex.DecodeString(strings.TrimSpace(string(must(os.ReadFile(folder(p)+"/node.key")))))))
		front := &Front{node: p, key: ed25519.NewKeyFromSeed(seed), client: &http.Client{Transport: client(9050).Transport}, lasts: map[string][]Object{}}
		if !bytes.Equal(front.key[32:], roster.Node[p].Key) {
			panic("a front does not have its node's key")
		}
		server := &http.Server{Handler: front, Protocols: new(http.Protocols)}
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true)
		go server.Serve(must(net.Listen("tcp", strings.TrimPrefix(frontURL(p), "http://"))))
		go front.serveCoap()
		go front.keepSeals()
	}
	go func() {
		for r := random(9051); ; sleep(300 + r.IntN(3000)) {
			mood.Store(map[bool]string{true: "lags", false: pick(r, moods...)}[mustLag.Load()])
		}
	}()
}

func (f *Front) url(path string) string { return fmt.Sprintf("http://%s:7700%s", addr(f.node), path) }

func (f *Front) get(path string, into any) bool {
	response, err := (&http.Client{Transport: f.client.Transport, Timeout: time.Second}).Get(f.url(path))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(into) == nil && response.StatusCode == 200
}

func (f *Front) keepSeals() {
	for ; ; sleep(100) {
		if a := new(Answer); f.get("/v1/log?from=0&limit=1", a) {
			f.lock.Lock()
			f.seals = append(f.seals, a.Seal)
			f.lock.Unlock()
		}
	}
}

func (f *Front) sealOf(msAgo int) *Seal {
	f.lock.Lock()
	defer f.lock.Unlock()
	if len(f.seals) == 0 {
		return &Seal{}
	}
	return f.seals[max(0, len(f.seals)-1-msAgo/100)]
}

func (s *Seal) object() Object {
	return Object{"head": Object{"round": s.Head.Round, "size": s.Head.Size, "root": s.Head.Root}, "signers": s.Signers, "signature": s.Signature}
}

// other is a true receipt, of this sensor's last entry or of anyone's.
func (f *Front) other(r *rand.Rand, sensor int) *Answer {
	a := &Answer{}
	if r.IntN(2) == 0 && f.get(fmt.Sprint("/v1/sensors/", sensor), a) && a.Receipt != nil {
		return a.Receipt
	} else if f.get(fmt.Sprint("/v1/receipts/", r.Int64N(f.sealOf(0).Head.Size+1)), a) {
		return a
	}
	return nil
}

// invented is a log of one entry, with the signatures of the newest true seal.
func (f *Front) invented(entry Hex) *Answer {
	seal, root := *f.sealOf(0), tlog.RecordHash(entry)
	seal.Head.Size, seal.Head.Root = 1, root[:]
	return &Answer{Outcome: Outcome{Entry: entry}, Seal: &seal}
}

func (f *Front) ServeHTTP(w http.ResponseWriter, q *http.Request) {
	r, how, path := random(int(requests.Add(1))<<20), mood.Load().(string), q.URL.Path
	body, _ := io.ReadAll(q.Body)
	nonce, _ := hex.DecodeString(q.URL.Query().Get("nonce"))
	w.Header().Set("Tidewatch-Network", fmt.Sprintf("%x", roster.network))
	record(Event{Kind: "front", Proc: -1, Text: how + " at " + digits.ReplaceAllString(path, "N")})
	var lie Object
	switch {
	case how == "behaves":
	case how == "babbles":
		f.babble(r, w, q)
		return
	case path == "/v2/fresh" && how != "forges":
		seal := f.sealOf(lagMs)
		if how == "invents" { // it says that it has voted far ahead
			seal = f.sealOf(0)
		}
		voted := uint64(seal.Head.Round) + map[bool]uint64{true: 1 << 40}[how == "invents"]
		lie = Object{"node": f.node, "seal": seal.object(), "voted": voted, "signature": f.state("2/fresh", nonce, seal.message(), voted)}
	case path == "/v1/fresh" && how != "forges":
		seal := f.sealOf(lagMs)
		lie = Object{"node": f.node, "seal": seal.object(), "signature": f.state("1/fresh", nonce, seal.message())}
	case strings.HasPrefix(path, "/v1/sensors/") && how != "forges":
		lie = f.oldLast(r, path, nonce, how)
	case q.Method == "POST" && how != "forges" && how != "lags":
		lie = f.outcomes(r, body, how)
	}
	if lie != nil {
		json.NewEncoder(w).Encode(lie)
	} else {
		f.relay(r, w, q, body)
	}
}

func (f *Front) state(purpose string, parts ...any) Hex {
	return ed25519.Sign(f.key, pack(tag("tidewatch/"+purpose), roster.network, roster.Epoch, pack(parts...)))
}

// oldLast signs that a sensor's last number is an earlier one, none, or a later one.
func (f *Front) oldLast(r *rand.Rand, path string, nonce []byte, how string) Object {
	var sensor uint32
	var fresh Object
	if fmt.Sscanf(path, "/v1/sensors/%d", &sensor); !f.get(path, &fresh) {
		return nil
	}
	f.lock.Lock()
	f.lasts[path] = append(f.lasts[path], fresh)
	old := pick(r, f.lasts[path]...)
	f.lock.Unlock()
	last, receipt, round := uint64(old["last"].(float64)), old["receipt"], uint64(f.sealOf(0).Head.Round)
	if how == "invents" {
		last, receipt = uint64(fresh["last"].(float64))+1+r.Uint64N(99), fresh["receipt"]
	} else if a := f.other(r, firstHonest); how == "borrows" && a != nil {
		_, _, last, _ = parse(a.Entry)
		receipt = Object{"entry": a.Entry, "index": a.Index, "path": a.Path, "seal": a.Seal.object()}
	} else if r.IntN(4) == 0 {
		last, receipt = 0, nil
	}
	return Object{"sensor": sensor, "last": last, "receipt": receipt, "round": round, "voted": round, "signature": f.state("1/last", nonce, sensor, last, round, round)}
}

// outcomes answers a submission that it never hands on.
func (f *Front) outcomes(r *rand.Rand, body []byte, how string) Object {
	var request struct{ Entries []Hex }
	if json.Unmarshal(body, &request) != nil || len(request.Entries) == 0 {
		return nil
	}
	sensor, _, _, _ := parse(request.Entries[0])
	proved, outcome := f.invented(request.Entries[0]), Object{"state": pick(r, "waiting", "waiting", "told")}
	if how == "borrows" {
		if proved = f.other(r, sensor); proved == nil {
			return nil
		}
	}
	receipt := Object{"entry": pick(r, proved.Entry, proved.Entry, request.Entries[0]), "index": proved.Index, "path": append([]Hex{}, proved.Path...)}
	if how == "refuses" {
		outcome = Object{"state": "refused", "retry": r.IntN(2) == 0, "message": "no",
			"reason": pick(r, "not_ready", "overloaded", "too_far_ahead", "unknown_sensor", "bad_signature", "number_taken")}
	} else if how != "swallows" && r.IntN(2) == 0 {
		outcome = Object{"state": "refused", "retry": false, "message": "no", "reason": "number_taken", "logged": receipt}
	} else if how != "swallows" {
		receipt["state"], outcome = "saved", receipt
	}
	return Object{"outcomes": slices.Repeat([]Object{outcome}, len(request.Entries)), "seal": proved.Seal.object(), "lag_ms": pick(r, 0, 20, 60000)}
}

func (f *Front) babble(r *rand.Rand, w http.ResponseWriter, q *http.Request) {
	switch r.IntN(5) {
	case 0:
		<-q.Context().Done()
	case 1:
		w.Header().Set("Tidewatch-Network", strings.Repeat("ab", 32))
		fmt.Fprintln(w, "{}")
	case 2:
		w.Header().Set("Retry-After", "99999999999")
		w.Header().Set("Location", q.URL.String())
		w.WriteHeader(pick(r, 204, 307, 400, 404, 413, 422, 503))
		fmt.Fprintln(w, `{"error": "no", "retry": false}`)
	case 3:
		fmt.Fprintln(w, pick(r, "null", "[]", `{"outcomes": []}`, `{"outcomes": [null], "seal": 1}`, strings.Repeat("[", 99999), `{"from": 1e999}`))
	default:
		for q.Context().Err() == nil {
			w.Write([]byte(" "))
			w.(http.Flusher).Flush()
			sleep(200)
		}
	}
}

// relay passes the node's own answer on, line by line, in the mood of each moment.
func (f *Front) relay(r *rand.Rand, w http.ResponseWriter, q *http.Request, body []byte) {
	request := must(http.NewRequestWithContext(q.Context(), q.Method, f.url(q.URL.RequestURI()), bytes.NewReader(body)))
	request.Header = q.Header.Clone()
	response, err := f.client.Do(request)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	w.WriteHeader(response.StatusCode)
	for lines := bufio.NewReader(response.Body); err == nil; w.(http.Flusher).Flush() {
		var line []byte
		var a Answer
		line, err = lines.ReadBytes('\n')
		json.Unmarshal(line, &a)
		for mood.Load() == "lags" && q.Method == "GET" && a.Seal != nil && a.Seal.Head.Round > f.sealOf(lagMs).Head.Round && q.Context().Err() == nil {
			empty := Object{"from": a.From, "entries": []Hex{}, "proof": []Hex{}, "seal": f.sealOf(lagMs).object()}
			if json.NewEncoder(w).Encode(empty); q.URL.Path != "/v1/follow" {
				return
			}
			w.(http.Flusher).Flush()
			sleep(100)
		}
		if how := mood.Load(); how == "forges" || how == "borrows" && q.Method == "GET" {
			line = forge(r, line, how == "borrows")
		}
		w.Write(line)
	}
}

// forge changes one digit of an answer. Or it keeps every entry true, and moves, drops or repeats one.
func forge(r *rand.Rand, line []byte, rearrange bool) []byte {
	var page Object
	if json.Unmarshal(line, &page); rearrange {
		entries, _ := page["entries"].([]any)
		if len(entries) == 0 {
			return line
		}
		at := r.IntN(len(entries))
		switch r.IntN(4) {
		case 0:
			entries[0], entries[at] = entries[at], entries[0]
		case 1:
			page["entries"] = slices.Delete(entries, at, at+1)
		case 2:
			page["entries"] = slices.Insert(entries, at, entries[at])
		default:
			return nil
		}
		return append(must(json.Marshal(page)), '\n')
	}
	for range len(line) {
		if at := r.IntN(len(line)); line[at] >= '1' && line[at] <= '8' {
			line[at]++
			break
		}
	}
	return line
}

func (f *Front) serveCoap() {
	socket := must(net.ListenPacket("udp4", frontCoap(f.node)))
	relays := map[string]net.Conn{}
	for r, buffer := random(9060+f.node), make([]byte, 2048); ; {
		size, from := must2(socket.ReadFrom(buffer))
		request, ok := decode(buffer[:size])
		how := mood.Load().(string)
		if record(Event{Kind: "front", Proc: -1, Text: how + " over CoAP"}); !ok || len(request.payload) < 21 {
			continue
		}
		if how != "behaves" && how != "lags" && how != "forges" {
			reply := Message{kind: 2 - request.kind, code: 204, id: request.id, token: request.token}
			reply.code, reply.payload = f.word(r, request, how)
			socket.WriteTo(reply.encode(), from)
			continue
		}
		if relays[from.String()] == nil {
			relay := must(net.Dial("udp4", addr(f.node)+":5683"))
			relays[from.String()] = relay
			go func() {
				relay.SetDeadline(time.Now().Add(time.Minute))
				defer relay.Close()
				for r, buffer := random(int(requests.Add(1))<<20), make([]byte, 2048); ; {
					size, err := relay.Read(buffer)
					if os.IsTimeout(err) {
						return
					} else if size > 30 && mood.Load() == "forges" {
						buffer[8+r.IntN(size-8)] ^= 1 << r.IntN(8)
					}
					socket.WriteTo(buffer[:size], from)
				}
			}()
		}
		relays[from.String()].Write(buffer[:size])
	}
}

// word answers a request over CoAP that it never hands on.
func (f *Front) word(r *rand.Rand, request Message, how string) (code int, payload []byte) {
	proved := f.invented(request.payload)
	switch how {
	case "swallows":
		return 204, pick(r, []byte{0, 9, 0}, []byte{1, 9, 0}, pack(byte(4), pick(r, 0, r.Uint64N(99), 1<<62)))
	case "refuses":
		return pick(r, 400, 401, 403, 412, 503), pack(byte(4), r.Uint64N(99))
	case "babbles":
		return 204, pack(byte(r.IntN(6)), bytes.Repeat([]byte{byte(r.Uint32())}, r.IntN(600)))
	case "borrows":
		if proved = f.other(r, toolSensor("firmware")); proved == nil {
			return 503, []byte("no")
		}
	}
	head, path := proved.Seal.Head, proved.Path
	if etag := request.options[optionETag]; len(etag) > 0 && len(path) > 0 {
		index, kept := uint64(proved.Index), binary.LittleEndian.Uint64(pack(etag, uint64(0)))
		path = path[:len(path)-bits.OnesCount64(index>>bits.Len64((index^kept)|(index^uint64(head.Size-1))))]
	}
	return 204, pack(pick(r, []byte{2}, pack(byte(3), proved.Entry)), proved.Index, head.Round, head.Size, proved.Seal.Signature, proved.Seal.Signers, slices.Concat(path...))
}
