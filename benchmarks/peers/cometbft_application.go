package main

import (
	"context"
	"encoding/hex"
	"slices"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
)

// application is the least that CometBFT needs to do the job: each validator checks each reading's
// signature once, and tells a waiting client when its reading is committed. CometBFT's block store is
// the log. It keeps no sensor's order and makes no receipt. All the readings of a request are one transaction.
type application struct {
	abci.BaseApplication
	checker checker

	lock sync.Mutex
	// Every reading that was found authentic, with a channel that closes at its commit.
	known     map[string]chan struct{}
	finalized [][]byte
	height    int
	log       []string
}

// admit gives the channel that closes when the reading is committed, or nil for a forgery.
func (a *application) admit(reading []byte) chan struct{} {
	a.lock.Lock()
	committed := a.known[string(reading)]
	a.lock.Unlock()
	if committed != nil || !a.checker.authentic(reading) {
		return committed
	}
	a.lock.Lock()
	defer a.lock.Unlock()
	if a.known[string(reading)] == nil {
		a.known[string(reading)] = make(chan struct{})
	}
	return a.known[string(reading)]
}

func (a *application) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if a.admit(request.Tx) == nil {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{Code: abci.CodeTypeOK}, nil
}

// ProcessProposal checks what the mempool has not, since a proposer may lie.
func (a *application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	for _, reading := range request.Txs {
		if a.admit(reading) == nil {
			return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
		}
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (a *application) FinalizeBlock(ctx context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.finalized = request.Txs
	return a.BaseApplication.FinalizeBlock(ctx, request)
}

func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	var fresh []string
	for _, reading := range a.finalized {
		committed := a.admit(reading)
		select {
		case <-committed:
		default:
			close(committed)
			for one := range slices.Chunk(reading, readingBytes) {
				fresh = append(fresh, string(one))
			}
		}
	}
	a.lock.Lock()
	defer a.lock.Unlock()
	a.height++
	a.log = append(a.log, fresh...)
	return &abci.ResponseCommit{}, nil
}

// status counts a validator as serving once consensus is under way.
func (a *application) status() status {
	a.lock.Lock()
	defer a.lock.Unlock()
	return status{Serving: a.height >= 3, LogSize: len(a.log)}
}

// page gives some of the log, as hex.
func (a *application) page(from, limit int) (entries []string) {
	a.lock.Lock()
	defer a.lock.Unlock()
	for _, reading := range a.log[min(from, len(a.log)):min(from+limit, len(a.log))] {
		entries = append(entries, hex.EncodeToString([]byte(reading)))
	}
	return entries
}
