module tidewatch/audit

go 1.26.8

require (
	github.com/BurntSushi/toml v1.6.0
	github.com/consensys/gnark-crypto v0.22.0
	github.com/hanwen/go-fuse/v2 v2.12.1
	github.com/hdevalence/ed25519consensus v0.2.0
)

require (
	filippo.io/edwards25519 v1.0.0 // indirect
	github.com/bits-and-blooms/bitset v1.25.0 // indirect
	golang.org/x/sys v0.48.0 // indirect
)
