package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
)

const groupsAt, columnsMax = 23, 16

// Rows gives each reading of a pack as an entry of its own, which has the pack's signature. Any other entry gives itself.
// It passes over mistakes in the coding, which WellFormed finds by packing the rows again.
func (e Entry) Rows() (rows []Entry) {
	if !e.IsPack() {
		return []Entry{e}
	}
	cut := max(groupsAt, len(e)-ed25519.SignatureSize)
	groups := bytes.NewBuffer(e[groupsAt:cut])
	change := func() int64 {
		value, _ := binary.ReadVarint(groups)
		return value
	}
	time, step, values := e.TimeMs(), int64(0), [columnsMax]int32{}
	for groups.Len() >= 2 {
		head := groups.Next(2)
		columns := groups.Next(2 * min(int(head[1]), columnsMax))
		if len(columns) < 2 {
			return nil
		}
		for range head[0] {
			if rows != nil {
				step += change()
				time += step
			}
			row := Pack(byte(readingKind), uint32(e.Sensor()), e.First()+uint64(len(rows)), time, byte(len(columns)/2))
			for i := range len(columns) / 2 {
				values[i] += int32(change())
				row = Pack(row, columns[2*i:2*i+2], values[i])
			}
			rows = append(rows, Pack(row, []byte(e[cut:])))
		}
	}
	return rows
}

// Packed is the payload of a pack of these readings.
func Packed(rows []Entry) []byte {
	var groups, lastColumns []byte
	time, step, values, groupAt := rows[0].TimeMs(), int64(0), [columnsMax]int32{}, 0
	for place, row := range rows {
		var columns, changes []byte
		if place > 0 {
			changes = binary.AppendVarint(changes, row.TimeMs()-time-step)
			time, step = row.TimeMs(), row.TimeMs()-time
		}
		for i := range int(row[21]) {
			measurement := row[22+6*i:]
			value := int32(little.Uint32(measurement[2:]))
			columns, changes = append(columns, measurement[:2]...), binary.AppendVarint(changes, int64(value-values[i]))
			values[i] = value
		}
		if !bytes.Equal(columns, lastColumns) {
			groupAt, lastColumns = len(groups), columns
			groups = append(append(groups, 0, row[21]), columns...)
		}
		groups[groupAt]++
		groups = append(groups, changes...)
	}
	return Pack(byte(packKind), []byte(rows[0][1:21]), byte(1+len(groups)+ed25519.SignatureSize), byte(len(rows)), groups)
}
