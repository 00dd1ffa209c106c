package fronts

import (
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
	"tidewatch/audit/valley"
)

// Ailment is what is wrong with an archive.
type Ailment string

// Unless it is down, it goes on vouching for all that its copier has.
const (
	Sound  Ailment = "is sound"
	Down   Ailment = "is down"
	Hollow Ailment = "has lost what it vouches for"
	Rotten Ailment = "changes a bit of each answer"
	Mixed  Ailment = "answers other questions"
)

// Archive stands between the nodes and the south archive.
type Archive struct {
	*Fronts
	ailment atomic.Value
}

// OpenArchive gives one that is sound.
func (f *Fronts) OpenArchive() *Archive {
	a := &Archive{Fronts: f}
	a.ailment.Store(Sound)
	server := &http.Server{Handler: a, Protocols: plainProtocols()}
	go server.Serve(kit.Must(net.Listen("tcp", valley.South.Listed)))
	return a
}

// Set changes what is wrong with it.
func (a *Archive) Set(ailment Ailment) {
	a.Record.Add(record.Event{Kind: kit.If(ailment == Sound, record.ArchiveSound, record.ArchiveAils), Text: string(ailment)})
	a.ailment.Store(ailment)
}

func (a *Archive) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	dice, ailment, question := a.newDice(), a.ailment.Load(), []byte(strings.TrimPrefix(request.URL.Path, "/v1"))
	switch {
	case ailment == Down:
		panic(http.ErrAbortHandler)
	case strings.Contains(request.URL.Path, "/holding/"):
		ailment = Sound
	case ailment == Hollow:
		http.NotFound(w, request)
		return
	case ailment == Mixed:
		at := strings.IndexAny(string(question), "0123456789")
		for at+1 < len(question) && question[at+1] != '/' {
			at++
		}
		question[at] ^= 1 // the neighbouring piece, or sensor
	}
	response, err := (&http.Client{Transport: a.transport}).Get("http://" + valley.South.Own + "/v1" + string(question))
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	if ailment == Rotten && len(answer) > 0 {
		answer[dice.IntN(len(answer))] ^= 1
	}
	w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	w.WriteHeader(response.StatusCode)
	w.Write(answer)
}
