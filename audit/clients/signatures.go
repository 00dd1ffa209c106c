package clients

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"

	"filippo.io/edwards25519"

	"tidewatch/audit/kit"
	"tidewatch/audit/proof"
	"tidewatch/audit/record"
)

func scalar(parts ...any) *edwards25519.Scalar {
	sum := sha512.Sum512(proof.Pack(parts...))
	return kit.Must(edwards25519.NewScalar().SetUniformBytes(sum[:]))
}

// signWith is Ed25519 with a nonce and an R of our choice, which no signing library allows.
func (c *Clients) signWith(sensor int, payload []byte, nonce *edwards25519.Scalar, r []byte) proof.Entry {
	key := c.keys[sensor]
	expanded := sha512.Sum512(key.Seed())
	k, secret := scalar(r, key.Public(), proof.Message(c.network, payload)), kit.Must(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32]))
	return proof.Pack(payload, r, k.MultiplyAdd(k, secret, nonce).Bytes())
}

// signAgain gives a payload another true signature.
func (c *Clients) signAgain(dice *rand.Rand, sensor int, payload []byte) proof.Entry {
	nonce := scalar(dice.Uint64())
	return c.signWith(sensor, payload, nonce, new(edwards25519.Point).ScalarBaseMult(nonce).Bytes())
}

// Torsion is a multiple of a point of order 8.
func Torsion(times int) *edwards25519.Point {
	encoded := kit.Must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))
	point, eighth := edwards25519.NewIdentityPoint(), kit.Must(new(edwards25519.Point).SetBytes(encoded))
	for range times {
		point.Add(point, eighth)
	}
	return point
}

// signAtTheEdge signs with an R that has a part of small order, is of small order, or is not encoded canonically.
// ZIP-215 takes all those. One time in four it then adds the group's order to S, which ZIP-215 refuses.
func (c *Clients) signAtTheEdge(dice *rand.Rand, sensor int, payload []byte) (entry proof.Entry, isTrue bool) {
	nonce := kit.Pick(dice, scalar(dice.Uint64()), edwards25519.NewScalar())
	r := new(edwards25519.Point).Add(new(edwards25519.Point).ScalarBaseMult(nonce), Torsion(dice.IntN(8))).Bytes()
	if dice.IntN(4) == 0 {
		yIsPOrMore := proof.Pack(kit.Pick[byte](dice, 0xed, 0xee), bytes.Repeat([]byte{0xff}, 30), kit.Pick[byte](dice, 0x7f, 0xff))
		xIsMinusZero := proof.Pack(byte(1), [30]byte{}, byte(0x80))
		nonce, r = edwards25519.NewScalar(), kit.Pick(dice, yIsPOrMore, xIsMinusZero)
	}
	entry, isTrue = c.signWith(sensor, payload, nonce, r), dice.IntN(4) > 0
	if s := entry[len(entry)-32:]; !isTrue {
		order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
		slices.Reverse(s)
		slices.Reverse(order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s))
	}
	return entry, isTrue
}

// SignAtTheEdges has the odd sensors hand in such entries, singly and in batches, to any node.
func (c *Clients) SignAtTheEdges() {
	kit.Each(kit.Below(record.FirstCheat)[record.FirstOdd:], func(sensor int) {
		dice, client, last := c.Dice(sensor), c.connect(sensor), uint64(0)
		for range 40 {
			var entries []proof.Entry
			for next, count := last+1, kit.Pick(dice, 1, 8, 64); len(entries) < count; {
				entry, isTrue := c.signAtTheEdge(dice, sensor, level(sensor, next, dice.Int32()))
				if entries = append(entries, entry); isTrue {
					next++
				}
			}
			last = lastOf(sensor, last, c.submit(client, c.anyProcess(dice), record.Odd, 3000, false, entries...))
		}
	})
}
