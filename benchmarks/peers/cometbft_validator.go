package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
)

// runValidator is one CometBFT process: the unchanged library, the application and a door for clients.
func runValidator(ctx context.Context, home string) error {
	var own validatorFile
	text, err := os.ReadFile(filepath.Join(home, validatorFileName))
	if err = errors.Join(err, json.Unmarshal(text, &own)); err != nil {
		return err
	}
	runtime.GOMAXPROCS(own.Tuning.Threads)
	debug.SetGCPercent(own.Tuning.GCPercent)

	settings := own.settings(home)
	readings, err := newChecker(own.Network, own.SensorKeys)
	if err != nil {
		return err
	}
	key, err := p2p.LoadNodeKey(settings.NodeKeyFile())
	if err != nil {
		return err
	}
	app := &application{checker: readings, known: map[string]chan struct{}{}}
	validator, err := node.NewNode(
		settings,
		privval.LoadFilePV(settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile()),
		key,
		proxy.NewConnSyncLocalClientCreator(app),
		node.DefaultGenesisDocProviderFunc(settings),
		config.DefaultDBProvider,
		node.DefaultMetricsProvider(settings.Instrumentation),
		log.NewNopLogger(),
	)
	if err != nil {
		return err
	}
	if err := validator.Start(); err != nil {
		return err
	}

	routes := http.NewServeMux()
	routes.HandleFunc("POST /v1/entries", func(answer http.ResponseWriter, request *http.Request) {
		answer.WriteHeader(take(request, app, validator.Mempool()))
	})
	routes.HandleFunc("GET /v1/status", func(answer http.ResponseWriter, _ *http.Request) {
		now := app.status()
		now.Serving = now.Serving && validator.Switch().Peers().Size() >= own.Neighbours
		_ = json.NewEncoder(answer).Encode(now) // A client that has left needs no answer.
	})
	routes.HandleFunc("GET /v1/log", func(answer http.ResponseWriter, request *http.Request) {
		from, _ := strconv.Atoi(request.FormValue("from"))
		limit, _ := strconv.Atoi(request.FormValue("limit"))
		_ = json.NewEncoder(answer).Encode(map[string]any{"entries": app.page(from, limit)})
	})
	server := &http.Server{Addr: fmt.Sprint("127.0.0.1:", firstHTTPPort+own.Index), Handler: routes}
	context.AfterFunc(ctx, func() { os.Exit(0) })
	return server.ListenAndServe()
}

// take hands a reading straight to the mempool and waits for its commit. That is far cheaper than
// CometBFT's own RPC, which subscribes to an event for each transaction.
func take(request *http.Request, app *application, pool mempool.Mempool) int {
	reading, err := readSubmission(request)
	committed := app.admit(reading)
	if err != nil || committed == nil {
		return http.StatusUnprocessableEntity
	}
	if err := pool.CheckTx(reading, nil, mempool.TxInfo{}); err != nil && !errors.Is(err, mempool.ErrTxInCache) {
		return http.StatusServiceUnavailable
	}
	select {
	case <-committed:
		return http.StatusOK
	case <-request.Context().Done():
		return http.StatusAccepted
	}
}

func readSubmission(request *http.Request) ([]byte, error) {
	if request.Header.Get("Content-Type") != "application/json" {
		return io.ReadAll(request.Body)
	}
	var submission struct{ Entries [1]string }
	if err := json.NewDecoder(request.Body).Decode(&submission); err != nil {
		return nil, err
	}
	return hex.DecodeString(submission.Entries[0])
}
