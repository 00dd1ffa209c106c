package programs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tidewatch/audit/kit"
	"tidewatch/audit/record"
)

const (
	hookAddress, hookBookmark = "127.0.0.1:8900", "restless-bookmark"
	hookURL                   = "http://" + hookAddress
	database                  = "postgresql://postgres@127.0.0.1/postgres"
)

func registers() []string {
	options := []string{"--modbus"}
	for i, rule := range record.DutyRules {
		options = append(options, "--register", fmt.Sprintf("%d=%s", 1+i, rule))
	}
	return options
}

// askRegisters is a PLC, which reads the holding registers of all rules at once.
func (p *Programs) askRegisters() {
	const answerHeadBytes = 9
	for count := len(record.DutyRules); !p.isStopping.Load(); kit.Sleep(100) {
		event, answer := record.Event{Kind: record.Registers, From: record.Now()}, make([]byte, answerHeadBytes+2*count)
		server, err := net.Dial("tcp", "127.0.0.1:5020")
		if err != nil {
			continue
		}
		server.SetDeadline(time.Now().Add(time.Second))
		server.Write([]byte{0, 1, 0, 0, 0, 6, 1, 3, 0, 1, 0, byte(count)})
		if _, err := io.ReadFull(server, answer); err == nil {
			for i := range count {
				event.Bytes = append(event.Bytes, answer[answerHeadBytes+2*i+1])
			}
			p.Record.Add(event)
		}
		server.Close()
	}
}

// receivePosts is a webhook's receiver, which fails a third of the time until the load stops.
func (p *Programs) receivePosts() {
	kit.Check(http.ListenAndServe(hookAddress, http.HandlerFunc(func(answer http.ResponseWriter, request *http.Request) {
		var post struct {
			Rule, Identifier string
			Index            int64
		}
		if json.NewDecoder(request.Body).Decode(&post) != nil || p.IsLoading() && rand.IntN(3) == 0 {
			answer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		p.Record.Add(record.Event{Kind: record.Posted, Text: post.Rule, Value: post.Index, Count: turnOf([]byte(post.Identifier))})
	})))
}

// postgres is one of the server's programs, which refuse to run as root. The run has its own /run.
func postgres(name string, arguments ...string) *exec.Cmd {
	installed := kit.Must(filepath.Glob("/usr/lib/postgresql/*/bin/" + name))
	command := exec.Command("setpriv", append([]string{"--reuid=nobody", "--regid=nogroup", "--clear-groups", installed[0]}, arguments...)...)
	command.Dir, command.Env = "/run", append(os.Environ(), "PGDATA=/run/postgres", "TMPDIR=/run/postgres")
	return command
}

// runFeed has two feeds fill one database, and keeps killing them and its server. It then records the rows.
func (p *Programs) runFeed() {
	kit.Sh("install -d -o nobody /run/postgres")
	kit.Must(postgres("initdb", "--no-sync", "--username=postgres", "--auth=trust").Output())
	control := func(arguments ...string) {
		kit.Check(postgres("pg_ctl", append(arguments, "--log=/run/postgres/log", "--options=-k /run/postgres")...).Run())
	}
	query := func(text string) []byte {
		rows, _ := postgres("psql", database, "--no-align", "--tuples-only", "--command", text).Output()
		return rows
	}
	control("start")
	defer control("stop")
	kit.Each([]int{9095, 9096}, func(id int) {
		for dice, isLast := p.Dice(id), false; !isLast; {
			feed := p.launch(record.Feed, p.command("follow", "--postgres", database))
			if p.linger(dice.IntN(5000)); id == 9095 && dice.IntN(3) == 0 {
				control("restart", "--mode=immediate")
			}
			if isLast = p.isStopping.Load(); isLast {
				kit.Await(p.Patience(30_000), 200, func() bool {
					next, _ := strconv.ParseInt(string(bytes.TrimSpace(query("select next from tidewatch_feed"))), 10, 64)
					return next >= p.SavedEnd()
				})
			}
			feed.stop(syscall.SIGKILL)
		}
	})
	rows := query("select index, sensor, number, (value * 1000000)::bigint, import::int from tidewatch_readings order by index, position")
	p.Record.Add(record.Event{Kind: record.Fed, Bytes: rows})
}

// askSeries asks each node and `history` for one table, both raw and corrected.
func (p *Programs) askSeries() {
	const stepMs = 2000
	var gauges []string
	for _, name := range record.Watched {
		gauges = append(gauges, fmt.Sprint("g", p.Sensor(name)))
	}
	since, until := date(int64(p.Record.Events()[0].At)), date(int64(record.Now()))
	for _, isRaw := range []bool{false, true} {
		options := append([]string{"history", "--json", "--step", "2s", "--stat", "most", "--since", since, "--until", until}, gauges...)
		event, printed := p.call(record.Series, append(options, kit.If(isRaw, []string{"--raw"}, nil)...)...)
		event.Bytes, event.Count, event.IsMarked, event.Failure, event.Answer = printed, stepMs, isRaw, event.Answer.Error, nil
		p.Record.Add(event)
		question := url.Values{"gauges": {strings.Join(gauges, ",")}, "step": {"2s"}, "stat": {"most"}, "since": {since}, "until": {until}, "format": {"json"}, "raw": {fmt.Sprint(isRaw)}}
		for _, node := range p.Target.Members() {
			event := record.Event{Kind: record.Series, From: record.Now(), Process: node, Count: stepMs, IsMarked: isRaw}
			if answer, err := http.Get(p.Target.HTTP(node) + "/v1/series?" + question.Encode()); err == nil {
				event.Bytes, _ = io.ReadAll(answer.Body)
				answer.Body.Close()
			}
			p.Record.Add(event)
		}
	}
}
