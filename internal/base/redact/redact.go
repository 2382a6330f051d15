// Package redact keeps secrets out of messages and logs.
//
// Errors quote what they were given, and people give a key where a file's name belongs. No
// list of such errors stays complete, so the program shows all its input to [Learn], and writes
// all its messages through [Writer]. That hides:
//
//   - a Slipway key, wherever it came from;
//   - any part of the input that looks random, since it may be a piece of a key, or an encoded one;
//   - the user, password and query of a URL in the input.
package redact

import (
	"crypto/sha256"
	"io"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// hidden stands in a message for what has been taken out.
const hidden = "[hidden]"

// pieceSize is the shortest part of a secret that is recognised. A message may have cut the secret short, or split it.
const pieceSize = 12

// A filter knows the secrets in some input.
type filter struct {
	mu     sync.RWMutex
	pieces map[string]bool
	sizes  map[int]bool               // of the pieces; a short password is one piece
	learnt map[[sha256.Size]byte]bool // the inputs, since a recovery reads each config many times
}

func newFilter() *filter {
	return &filter{pieces: map[string]bool{}, sizes: map[int]bool{}, learnt: map[[sha256.Size]byte]bool{}}
}

// process is the filter of this process, which has one command line and one standard error.
var process = newFilter()

// Learn notes the secrets in an argument, a variable, or a config or key file.
func Learn(input string) { process.learn(input) }

// Writer hides secrets in what is written to w. Each write must be a whole message.
func Writer(w io.Writer) io.Writer { return writer{w} }

type writer struct{ to io.Writer }

func (w writer) Write(message []byte) (int, error) {
	if _, err := io.WriteString(w.to, process.hide(string(message))); err != nil {
		return 0, err
	}
	return len(message), nil
}

var (
	// These take what a URL parser would refuse, since that is what gets quoted. The first
	// goes on past spaces, and so is only for a URL that starts a value, not for one in a sentence.
	userInURL     = regexp.MustCompile(`(?m)^(?:.*[='"])?\s*\w+://(.+)@`)
	userInEachURL = regexp.MustCompile(`://([^\s@/]+)@`)
	userInAddress = regexp.MustCompile(`([^\s:/"'=]+:[^\s/]\S*)@`)
	// A password may have spaces anywhere, if it doesn't begin like a port.
	spacedPassword = regexp.MustCompile(`://([^\s@/:\[]+:\d*\pL[^@/\n]*[^\s@/(])@`)
	queryInURL     = regexp.MustCompile(`://[^\s?]+\?([^\s"']+)`)
)

func (f *filter) learn(input string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	sum := sha256.Sum256([]byte(input))
	if f.learnt[sum] {
		return
	}
	f.learnt[sum] = true
	for _, secret := range randomWords(input) {
		f.add(secret)
	}
	for _, pattern := range []*regexp.Regexp{userInURL, userInEachURL, userInAddress, spacedPassword} {
		for _, match := range pattern.FindAllStringSubmatch(input, -1) {
			f.add(match[1] + "@")
		}
	}
	for _, match := range queryInURL.FindAllStringSubmatch(input, -1) {
		f.add("?" + match[1])
	}
}

// add takes a secret as it is, and as %q prints it.
func (f *filter) add(secret string) {
	quoted := strconv.Quote(secret)
	for _, form := range []string{secret, quoted[1 : len(quoted)-1]} {
		size := min(pieceSize, len(form))
		f.sizes[size] = true
		for i := 0; i+size <= len(form); i++ {
			f.pieces[form[i:i+size]] = true
		}
	}
}

func (f *filter) hide(message string) string {
	secret := f.find(message)
	var shown strings.Builder
	for i := range len(message) {
		switch {
		case !secret[i]:
			shown.WriteByte(message[i])
		case i == 0 || !secret[i-1]:
			shown.WriteString(hidden)
		}
	}
	return shown.String()
}

// find says of each byte of a message whether it is part of a secret.
func (f *filter) find(message string) []bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	secret := make([]bool, len(message))
	mark := func(start, end int) {
		for i := start; i < end; i++ {
			secret[i] = true
		}
	}
	for _, at := range key.FindAllStringIndex(message, -1) {
		mark(at[0], at[1])
	}
	for _, at := range word.FindAllStringIndex(message, -1) {
		if w := message[at[0]:at[1]]; HoldsKey(w) || isEncodedText(w) {
			mark(at[0], at[1])
		}
	}
	for size := range f.sizes {
		for i := 0; i+size <= len(message); i++ {
			if f.pieces[message[i:i+size]] {
				mark(i, i+size)
			}
		}
	}
	return secret
}
