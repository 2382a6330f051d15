// Package roster describes a fleet's mirrors as the lab knows them. The product
// is never told their link rates.
package roster

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
)

// Mbit is one megabit a second.
const Mbit units.Rate = 125_000

// Mirror is one member of a fleet.
type Mirror struct {
	Name  string
	URL   string
	Mbit  int // the downlink; the uplink is half of it
	Relay bool
}

// Fast reports whether the mirror counts towards the headline lag.
func (m Mirror) Fast() bool { return m.Mbit >= 100 }

// Standard returns n mirrors without URLs: 25% at 1,000 Mbit/s, 45% at 100, 25%
// at 10 and 5% at 1. The slow ones, and one in five of the others, don't relay.
// They are shuffled, so that neither name nor order gives away a rate.
func Standard(n int, seed uint64) []Mirror {
	mirrors := make([]Mirror, n)
	for i, at := range rand.New(rand.NewPCG(seed, 'r')).Perm(n) {
		m := Mirror{Name: fmt.Sprintf("mirror-%03d", at)}
		switch percent := i * 100 / n; {
		case percent < 25:
			m.Mbit = 1000
		case percent < 70:
			m.Mbit = 100
		case percent < 95:
			m.Mbit = 10
		default:
			m.Mbit = 1
		}
		m.Relay = m.Fast() && i%5 != 4
		mirrors[at] = m
	}
	return mirrors
}

// Read reads a file with a line "URL MBIT" for each mirror, followed by "relay"
// if it relays. Blank lines and lines that start with # are skipped.
func Read(path string) ([]Mirror, error) {
	text, err := config.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var mirrors []Mirror
	for i, line := range strings.Split(string(text), "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || words[0][0] == '#' {
			continue
		}
		m := Mirror{Name: words[0], URL: strings.TrimSuffix(words[0], "/"), Relay: len(words) == 3 && words[2] == "relay"}
		if len(words) == 2 || m.Relay {
			m.Mbit, _ = strconv.Atoi(words[1])
		}
		if m.Mbit <= 0 || trust.CheckURL(m.URL) != nil {
			return nil, fmt.Errorf(`%s:%d: write a mirror like "http://host:8080 100" or "http://host:8080 1000 relay"`, path, i+1)
		}
		mirrors = append(mirrors, m)
	}
	if len(mirrors) == 0 {
		return nil, fmt.Errorf("%s names no mirror", path)
	}
	return mirrors, nil
}

// Format returns what [Read] reads.
func Format(mirrors []Mirror) (text []byte) {
	for _, m := range mirrors {
		text = fmt.Appendf(text, "%s %d", m.URL, m.Mbit)
		if m.Relay {
			text = append(text, " relay"...)
		}
		text = append(text, '\n')
	}
	return text
}
