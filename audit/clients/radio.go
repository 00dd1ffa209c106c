package clients

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"tidewatch/audit/coap"
	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

// radio is a client of docs/coap.md. It records datagrams as they were, and the judge decodes them again.
type radio struct {
	*Clients
	id     int
	socket *net.UDPConn

	lock   sync.Mutex
	open   map[int]chan []byte // by message ID
	nextID int
	echoes map[int][]byte // by process
	etag   []byte         // the index of its last receipt
}

// form is how a request is sent.
type form struct {
	path                   string
	isConfirmable, isTwice bool
	valueBytes             int // in the short form, or 0 for the full one
	etag, echo             []byte
}

func (c *Clients) newRadio(id int) *radio {
	socket := kit.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: c.Target.Source(id)}))
	r := &radio{Clients: c, id: id, socket: socket, open: map[int]chan []byte{}, echoes: map[int][]byte{}}
	go r.listen()
	return r
}

func (r *radio) listen() {
	for buffer := make([]byte, 2048); ; {
		raw := bytes.Clone(buffer[:kit.Must(r.socket.Read(buffer))])
		message, _ := coap.Decode(raw)
		r.lock.Lock()
		if replies := r.open[message.ID]; replies != nil {
			replies <- raw
		} else {
			r.record.Add(record.Event{Kind: record.Stray, Bytes: raw})
		}
		if message.Code != 0 {
			delete(r.open, message.ID)
		}
		r.lock.Unlock()
	}
}

func (r *radio) echoOf(p int) []byte {
	r.lock.Lock()
	defer r.lock.Unlock()
	return r.echoes[p]
}

func (f form) message(token uint32, entries []proof.Entry) coap.Message {
	const post = 2
	message := coap.Message{Type: kit.If(f.isConfirmable, coap.Confirmable, coap.Unconfirmed), Code: post, Token: proof.Pack(token)}
	message.Options = map[int][]byte{coap.ETag: f.etag, coap.Path: []byte(f.path), coap.Echo: f.echo}
	for _, entry := range entries {
		if f.valueBytes > 0 {
			entry = proof.Pack(byte(0x80|(f.valueBytes-1)<<6)|entry[5]&63, entry[1:3], entry[13:15], entry[24:24+f.valueBytes], entry[len(entry)-64:])
		}
		message.Payload = append(message.Payload, entry...)
	}
	return message
}

// once sends one request, and gives the node 3.5 s, or 9 s for a last entry.
func (r *radio) once(p int, kind record.Kind, f form, entries ...proof.Entry) (reply coap.Message) {
	if r.Target.Coap(p) == "" {
		return reply
	}
	message, replies := f.message(uint32(r.requests.Add(1)), entries), make(chan []byte, 99)
	r.lock.Lock()
	r.nextID++
	message.ID = r.nextID & 0xffff
	r.open[message.ID] = replies
	r.lock.Unlock()

	exchange := &record.Exchange{Client: r.id, Request: message.Encode(), Copies: kit.If(f.isTwice, 2, 1)}
	event := record.Event{Kind: kind, Path: "/" + f.path, Process: p, From: record.Now(), Sent: entries, Coap: exchange}
	for range exchange.Copies {
		r.socket.WriteToUDP(exchange.Request, kit.Must(net.ResolveUDPAddr("udp4", r.Target.Coap(p))))
	}
	for end := time.After(kit.Ms(kit.If(f.path == "l", 9000, 3500))); reply.Code == 0 && event.Failure == ""; {
		select {
		case raw := <-replies:
			reply, _ = coap.Decode(raw)
			exchange.Replies = append(exchange.Replies, raw)
		case <-end:
			event.Failure = "Timeout"
		}
		if exchange.FirstReplyAt == 0 {
			exchange.FirstReplyAt = record.Now()
		}
	}

	r.lock.Lock()
	defer r.lock.Unlock()
	delete(r.open, message.ID)
	if echo := reply.Options[coap.Echo]; echo != nil {
		r.echoes[p] = echo
	}
	r.record.Add(event)
	return reply
}

// send proves its address, and sends entries in full, if it is asked to.
func (r *radio) send(p int, kind record.Kind, f form, entries ...proof.Entry) (reply coap.Message) {
	for range 3 {
		f.echo = r.echoOf(p)
		if reply = r.once(p, kind, f, entries...); reply.Code == 412 {
			f.valueBytes = 0
		} else if reply.Code != 401 {
			break
		}
	}
	return reply
}

// deliver is an honest gauge's request, in any of the forms. The last entry's receipt covers those before it.
func (r *radio) deliver(p int, entries []proof.Entry, style *rand.Rand) (outcomes []record.Outcome) {
	f := form{path: kit.Pick(style, "r", "w"), isConfirmable: style.IntN(2) == 0, isTwice: style.IntN(8) == 0, valueBytes: style.IntN(3)}
	if style.IntN(4) == 0 {
		go r.send(p, record.Submit, form{path: kit.Pick(style, "", "e"), isConfirmable: f.isConfirmable, valueBytes: f.valueBytes}, entries...)
	}
	r.lock.Lock()
	f.etag = kit.If(style.IntN(3) > 0, r.etag, nil)
	r.lock.Unlock()
	reply := r.send(p, record.Submit, f, entries...)
	if reply.Word() != coap.Proof || len(reply.Payload) <= 9 {
		return kit.If(reply.Code == 204, []record.Outcome{{State: "waiting"}}, nil)
	}
	r.lock.Lock()
	r.etag = reply.Payload[1:9]
	r.lock.Unlock()
	for _, entry := range entries {
		outcomes = append(outcomes, record.Outcome{State: "saved", Inclusion: proof.Inclusion{Entry: entry}})
	}
	return outcomes
}
