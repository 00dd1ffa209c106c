module tidewatch/audit

go 1.26.8

require (
	filippo.io/edwards25519 v1.0.0
	github.com/BurntSushi/toml v1.6.0
	github.com/consensys/gnark-crypto v0.22.0
	github.com/hanwen/go-fuse/v2 v2.12.1
	github.com/hdevalence/ed25519consensus v0.2.0
	golang.org/x/mod v0.41.0
	golang.org/x/sys v0.50.0
)

require github.com/bits-and-blooms/bitset v1.25.0 // indirect
