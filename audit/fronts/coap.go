package fronts

import (
	"bytes"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"

	"tidewatch/audit/coap"
	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/valley"
)

func (f *front) serveCoap() {
	socket, relays := kit.Must(net.ListenPacket("udp4", valley.FrontCoap(f.node))), map[string]net.Conn{}
	for dice, buffer := f.Dice(9060+f.node), make([]byte, 2048); ; {
		size, client, err := socket.ReadFrom(buffer)
		kit.Check(err)
		request, ok := coap.Decode(buffer[:size])
		how := f.mood()
		if f.note(how, "over CoAP"); !ok || len(request.Payload) < 21 {
			continue
		}
		if how != behaves && how != lags && how != forges {
			reply := coap.Message{Type: coap.Acknowledgement - request.Type, ID: request.ID, Token: request.Token}
			reply.Code, reply.Payload = f.falseWord(dice, how, request)
			socket.WriteTo(reply.Encode(), client)
			continue
		}
		if relays[client.String()] == nil {
			relays[client.String()] = kit.Must(net.Dial("udp4", f.Coap(f.node)))
			go f.relayReplies(relays[client.String()], socket, client)
		}
		relays[client.String()].Write(buffer[:size])
	}
}

func (f *front) relayReplies(node net.Conn, socket net.PacketConn, client net.Addr) {
	defer node.Close()
	node.SetDeadline(time.Now().Add(time.Minute))
	for dice, buffer := f.newDice(), make([]byte, 2048); ; {
		size, err := node.Read(buffer)
		if os.IsTimeout(err) {
			return
		}
		if size > 30 && f.mood() == forges {
			buffer[8+dice.IntN(size-8)] ^= 1 << dice.IntN(8)
		}
		socket.WriteTo(buffer[:size], client)
	}
}

// falseWord answers a request that it never hands on.
func (f *front) falseWord(dice *rand.Rand, how mood, request coap.Message) (code int, payload []byte) {
	endsAt := func(number uint64) []byte { return proof.Pack(byte(coap.EndsAt), number) }
	switch how {
	case swallows:
		return 204, kit.Pick(dice, []byte{coap.Waiting, 9, 0}, []byte{coap.Logged, 9, 0}, endsAt(kit.Pick(dice, 0, dice.Uint64N(99), 1<<62)))
	case refuses:
		return kit.Pick(dice, 400, 401, 403, 412, 503), endsAt(dice.Uint64N(99))
	case babbles:
		return 204, proof.Pack(byte(dice.IntN(6)), bytes.Repeat([]byte{byte(dice.Uint32())}, dice.IntN(600)))
	}
	receipt := f.falseReceipt(dice, how, f.Sensor("firmware"), request.Payload)
	seal, word := receipt.Seal, kit.Pick(dice, []byte{coap.Proof}, proof.Pack(byte(coap.OtherProof), receipt.Entry))
	path := receipt.Path[:max(0, len(receipt.Path)-request.Trims(receipt.Index, seal.Head.Size))]
	return 204, proof.Pack(word, receipt.Index, seal.Head.Round, seal.Head.Size, seal.Signature, seal.Signers, slices.Concat(path...))
}
