// Package kit has the small tools that the rest of the audit shares.
package kit

import (
	"bufio"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// Check ends the run if the audit's own machinery fails. It is never for what the program under test does.
func Check(err error) {
	if err != nil {
		panic(err)
	}
}

// Must is Check for a call with a result.
func Must[T any](value T, err error) T {
	Check(err)
	return value
}

// Sh runs a script, which must succeed.
func Sh(format string, values ...any) {
	script, shell := fmt.Sprintf(format, values...), exec.Command("sh", "-e")
	shell.Stdin = strings.NewReader(script)
	if said, err := shell.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s: %v: %s", script, err, said))
	}
}

// Files gives the regular files that a pattern names.
func Files(pattern string) []string {
	return Filter(Must(filepath.Glob(pattern)), func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Mode().IsRegular()
	})
}

// If chooses between two values.
func If[T any](condition bool, then, otherwise T) T {
	if condition {
		return then
	}
	return otherwise
}

// Pick draws one value.
func Pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

// Filter gives the values that fit, in a new list.
func Filter[T any](list []T, fits func(T) bool) (kept []T) {
	for _, value := range list {
		if fits(value) {
			kept = append(kept, value)
		}
	}
	return slices.Clip(kept)
}

// Without gives the list less some of its members.
func Without(list []int, others ...int) []int {
	return Filter(list, func(member int) bool { return !slices.Contains(others, member) })
}

// Below gives the numbers from 0 up to the limit.
func Below(limit int) []int {
	numbers := make([]int, limit)
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}

// Each works on all members side by side, and waits for them.
func Each[T any](list []T, work func(T)) {
	var group sync.WaitGroup
	for _, member := range list {
		group.Go(func() { work(member) })
	}
	group.Wait()
}

// Ms is so many milliseconds, which are the audit's unit of time.
func Ms(ms int) time.Duration { return time.Duration(ms) * time.Millisecond }

// Sleep waits for so many milliseconds.
func Sleep(ms int) { time.Sleep(Ms(ms)) }

// Await tries a condition, with pauses, until it holds or the time is up.
func Await(limitMs, pauseMs int, holds func() bool) bool {
	for end := time.Now().Add(Ms(limitMs)); !holds(); Sleep(pauseMs) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

// Lines drops a last line that was cut short.
func Lines(from io.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for reader := bufio.NewReader(from); ; {
			if line, err := reader.ReadBytes('\n'); err != nil || !yield(line) {
				return
			}
		}
	}
}

var digits = regexp.MustCompile(`[0-9]+`)

// Shape is a text without its numbers, so that like texts can be counted together.
func Shape(text string) string { return digits.ReplaceAllString(text, "N") }

// ChangeDigit raises one digit of the text, if it has any.
func ChangeDigit(dice *rand.Rand, text []byte) {
	if places := Filter(Below(len(text)), func(at int) bool { return text[at] >= '1' && text[at] <= '8' }); places != nil {
		text[Pick(dice, places...)]++
	}
}
