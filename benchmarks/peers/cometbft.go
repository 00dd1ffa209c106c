package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const validatorFileName = "validator.json"

// cometTuning holds the settings that were searched for CometBFT's lowest p99.
type cometTuning struct {
	// A validator has up to this many neighbours.
	Degree    int `json:"degree"`
	CommitMs  int `json:"commit_ms"`
	GossipMs  int `json:"gossip_ms"`
	FlushMs   int `json:"flush_ms"`
	Threads   int `json:"threads"`
	GCPercent int `json:"gc_percent"`
	tcpTuning
}

// bestCometTuning gives what had the lowest p99 in short trials on 32 cores. Short sleeps win while there is
// CPU to spare, and long ones once the validators fill the machine.
func bestCometTuning(t trial) cometTuning {
	with := func(degree, gossipMs, flushMs, threads int) cometTuning {
		return cometTuning{
			Degree: degree, GossipMs: gossipMs, FlushMs: flushMs, Threads: threads,
			CommitMs: 1, GCPercent: 400, tcpTuning: tcpTuning{RetransmitMs: 1, Congestion: "bbr"},
		}
	}
	lossy := t.LossPercent > 0
	switch {
	case t.Nodes < 16:
		return with(8, 1, 0, 4)
	case t.Nodes < 64 && t.DelayMs > 0:
		return with(30, 5, 2, 4)
	case t.Nodes < 64 && lossy:
		return with(8, 2, 1, 4)
	case t.Nodes < 64:
		return with(4, 1, 0, 2)
	case t.Nodes < 128 && lossy:
		return with(4, 10, 5, 2)
	case t.Nodes < 128:
		return with(4, 25, 10, 2)
	}
	best := with(4, 100, 25, 2)
	if !lossy {
		best.tcpTuning = tcpTuning{RetransmitMs: 200, Congestion: "reno"}
	}
	return best
}

// validatorFile is what one validator's process is told.
type validatorFile struct {
	Index      int
	Dial       []string
	Neighbours int
	Tuning     cometTuning
	Network    []byte
	SensorKeys []ed25519.PublicKey
}

func (v validatorFile) settings(home string) *config.Config {
	ms := func(count int) time.Duration { return time.Duration(count) * time.Millisecond }
	c := config.DefaultConfig().SetRoot(home)
	c.RPC.ListenAddress = ""
	c.TxIndex.Indexer = "null"
	c.Storage.DiscardABCIResponses = true

	c.Consensus.TimeoutCommit, c.Consensus.SkipTimeoutCommit = ms(v.Tuning.CommitMs), true
	c.Consensus.PeerGossipSleepDuration = ms(v.Tuning.GossipMs)
	// No proposer dies here, and giving up on a slow one only makes the next block larger.
	c.Consensus.TimeoutPropose = 10 * time.Second

	c.Mempool.Size, c.Mempool.CacheSize, c.Mempool.Recheck = 200_000, 200_000, false

	c.P2P.ListenAddress = fmt.Sprint("tcp://127.0.0.1:", firstPeerPort+v.Index)
	c.P2P.PersistentPeers = strings.Join(v.Dial, ",")
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.FlushThrottleTimeout = ms(v.Tuning.FlushMs)
	c.P2P.SendRate, c.P2P.RecvRate = 100<<20, 100<<20
	return c
}

// prepareCometBFT writes keys and a genesis of equal voting power.
func prepareCometBFT(folder string, made valley, t trial) (system, error) {
	shared := validatorFile{Tuning: bestCometTuning(t), Network: made.network, SensorKeys: made.publicKeys()}
	program, err := os.Executable()
	if err = errors.Join(err, t.change(&shared.Tuning)); err != nil {
		return system{}, err
	}

	genesis := types.GenesisDoc{ChainID: "valley", GenesisTime: time.Now(), ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Block.MaxBytes, genesis.ConsensusParams.Evidence.MaxBytes = 16<<20, 16<<10
	var homes []*config.Config
	var addresses []string
	for index := range t.Nodes {
		home := config.DefaultConfig().SetRoot(filepath.Join(folder, fmt.Sprint("validator-", index)))
		config.EnsureRoot(home.RootDir)
		signer := privval.GenFilePV(home.PrivValidatorKeyFile(), home.PrivValidatorStateFile())
		signer.Save()
		key, err := p2p.LoadOrGenNodeKey(home.NodeKeyFile())
		if err != nil {
			return system{}, err
		}
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: signer.Key.PubKey, Power: 1})
		homes, addresses = append(homes, home), append(addresses, fmt.Sprintf("%s@127.0.0.1:%d", key.ID(), firstPeerPort+index))
	}

	var commands [][]string
	for index, neighbours := range randomRings(t.Nodes, shared.Tuning.Degree) {
		own, home := shared, homes[index]
		own.Index, own.Neighbours = index, len(neighbours)
		for _, neighbour := range neighbours {
			if neighbour < index {
				own.Dial = append(own.Dial, addresses[neighbour])
			}
		}
		text, err := json.Marshal(own)
		written := os.WriteFile(filepath.Join(home.RootDir, validatorFileName), text, 0o600)
		if err = errors.Join(err, written, genesis.SaveAs(home.GenesisFile())); err != nil {
			return system{}, err
		}
		commands = append(commands, []string{program, "validator", home.RootDir})
	}
	return system{commands: commands, takesBytes: t.GatherMs > 0}, shared.Tuning.apply()
}

// randomRings gives each node's neighbours in a union of random rings: connected, and of small diameter.
func randomRings(nodes, degree int) [][]int {
	neighbours := make([][]int, nodes)
	random := rand.New(rand.NewPCG(1, 1))
	for range degree / 2 {
		ring := random.Perm(nodes)
		for place, a := range ring {
			if b := ring[(place+1)%nodes]; !slices.Contains(neighbours[a], b) {
				neighbours[a], neighbours[b] = append(neighbours[a], b), append(neighbours[b], a)
			}
		}
	}
	return neighbours
}
