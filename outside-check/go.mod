module tidewatch/outside-check

go 1.26.8

require (
	filippo.io/edwards25519 v1.0.0
	github.com/BurntSushi/toml v1.6.0
	github.com/consensys/gnark-crypto v0.22.0
	github.com/hdevalence/ed25519consensus v0.2.0
	golang.org/x/mod v0.44.0
	golang.org/x/sys v0.48.0
	lukechampine.com/blake3 v1.5.3
)

require (
	github.com/bits-and-blooms/bitset v1.25.0 // indirect
	github.com/klauspost/cpuid/v2 v2.0.9 // indirect
)
