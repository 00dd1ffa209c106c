package proof

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"
)

const orderBytes, textLeafBytes = 140, 768

// change is a [[change]] table of docs/formats.md.
type change struct {
	Text    string
	Closing struct {
		Order Entry
		Mark  Receipt
	}
}

// follow adds the next edition, if the change truly ended the newest.
func (r *Roster) follow(c change) error {
	order, receipt := c.Closing.Order, c.Closing.Mark
	if len(order) != orderBytes || !order.IsOrder() || order.First() != uint64(r.Epoch) {
		return fmt.Errorf("epoch %d has no order", r.Epoch)
	}
	ordered, holders, signature := []byte(order[22:90]), Hex(order[90:92]), Hex(order[92:])
	message := Pack(tag("tidewatch/2/order"), r.Network, r.Epoch, ordered)
	if r.Authority != nil && !signedByEnough(r.holderKeys, int(r.Authority.Threshold), holders, message, signature) {
		return fmt.Errorf("the authority did not end epoch %d", r.Epoch)
	}
	mark, _ := receipt.Entry.Mark()
	if !mark.IsClosing || !r.Proves(receipt) || !receipt.isLast() || epochOf(mark.Round) != r.Epoch || epochOf(receipt.Seal.Head.Round) != r.Epoch {
		return fmt.Errorf("the nodes did not close epoch %d", r.Epoch)
	}
	next, text, err := r.apply(c.Text)
	if err != nil {
		return err
	}
	if next.Hash != mark.Roster || !bytes.Equal(ordered, Pack(next.Hash, text)) {
		return fmt.Errorf("epoch %d was ended by another change", r.Epoch)
	}
	r.Closing = &receipt
	for line := range strings.Lines(c.Text) {
		var head Head
		if _, err := fmt.Sscanf(line, "# head = %d %d %x", &head.Round, &head.Size, (*[]byte)(&head.Root)); err != nil {
			break
		}
		r.Heads = append(r.Heads, head)
	}
	r.Edition, r.Editions = next, append(r.Editions, next)
	return nil
}

// apply gives the edition that a text makes of this one, and the text's root and length.
func (d *Edition) apply(text string) (*Edition, []byte, error) {
	var stated struct {
		RestoredAt uint32 `toml:"restored_at"`
		Leavers    []int
		Node       map[string]Node
		Sensor     map[string]Sensor
		Authority  *Authority
	}
	if _, err := toml.Decode(text, &stated); err != nil {
		return nil, nil, err
	}
	next := &Edition{Network: d.Network, Epoch: d.Epoch + 1, SeatedIn: d.SeatedIn, Sensors: replaced(d.Sensors, stated.Sensor)}
	next.RestoredAt = max(d.RestoredAt, stated.RestoredAt)
	if next.Authority = cmp.Or(stated.Authority, d.Authority); next.Authority == nil {
		return nil, nil, errors.New("the first change states no authority")
	}
	var voteKeys []byte
	for id, node := range replaced(d.Nodes, stated.Node) {
		if !slices.Contains(stated.Leavers, id) {
			next.Nodes, voteKeys = append(next.Nodes, node), append(voteKeys, node.VoteKey...)
		}
	}
	if !slices.EqualFunc(d.Nodes, next.Nodes, func(a, b Node) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.VoteKey, b.VoteKey) }) {
		next.SeatedIn = next.Epoch
	}
	leaves := slices.Collect(slices.Chunk(Entry(text), textLeafBytes))
	summary := Pack(NewTree(leaves).Root(int64(len(leaves))), uint32(len(text)))
	next.Hash = digest(tag("tidewatch/2/roster"), d.Network, next.Epoch, d.Hash, next.SeatedIn,
		digest(voteKeys), next.Authority.digest(), summary)
	return next, summary, next.readKeys()
}

// replaced puts records in the places of their ids, or at the next free ones.
func replaced[T any](list []T, records map[string]T) (result []T) {
	for id := 0; ; id++ {
		if record, isStated := records[strconv.Itoa(id)]; isStated {
			result = append(result, record)
		} else if id < len(list) {
			result = append(result, list[id])
		} else {
			return result
		}
	}
}
