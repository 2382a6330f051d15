// Package roster describes a fleet's mirrors as the lab knows them. The product
// is never told their link rates.
package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
)

// Mbit is one megabit a second.
const Mbit units.Rate = 125_000

// Mirror is one member of a fleet.
type Mirror struct {
	Name   string
	URL    string
	Mbit   int // the downlink; the uplink is half of it
	Relay  bool
	Region Region // empty outside the Internet fleet
}

// Fast reports whether the mirror counts towards the headline lag.
func (m Mirror) Fast() bool { return m.Mbit >= 100 }

// Describe returns the mirror's name, class, role and region.
func (m Mirror) Describe() string { return m.Name + " " + strings.Join(m.words(), " ") }

// Uplink returns the rate at which the mirror can send.
func (m Mirror) Uplink() units.Rate { return units.Rate(m.Mbit) * Mbit / 2 }

// Rank is higher for a better feeder: by class, and within one for a relay.
func (m Mirror) Rank() int {
	if m.Relay {
		return 2*m.Mbit + 1
	}
	return 2 * m.Mbit
}

// Standard returns n mirrors without URLs: 25% at 1,000 Mbit/s, 45% at 100, 25%
// at 10 and 5% at 1. The slow ones, and one in five of the others, don't relay.
// They are shuffled, so that neither name nor order gives away a rate.
func Standard(n int, seed uint64) []Mirror {
	mirrors := make([]Mirror, n)
	for i, at := range rand.New(rand.NewPCG(seed, 'r')).Perm(n) {
		m := Mirror{Name: fmt.Sprintf("mirror-%03d", at)}
		percent := i * 100 / n
		switch {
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

// Read reads a file with a line for each mirror: "URL MBIT", followed by "relay" if it
// relays, or "URL MBIT UPLINK relay|leaf REGION". Blank lines and lines that start with # are skipped.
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
		m, ok := parse(words)
		if !ok {
			return nil, fmt.Errorf(`%s:%d: write a mirror like "http://host:8080 100" or "http://host:8080 1000 500 relay eu"`, path, i+1)
		}
		mirrors = append(mirrors, m)
	}
	if len(mirrors) == 0 {
		return nil, fmt.Errorf("%s names no mirror", path)
	}
	return mirrors, nil
}

func parse(words []string) (Mirror, bool) {
	m := Mirror{URL: strings.TrimSuffix(words[0], "/"), Relay: slices.Contains(words, "relay")}
	if len(words) < 2 || trust.CheckURL(m.URL) != nil {
		return m, false
	}
	_, m.Name, _ = strings.Cut(m.URL, "://")
	m.Mbit, _ = strconv.Atoi(words[1])    // zero is refused below
	_ = m.Region.Set(words[len(words)-1]) // and so is a word that is no region
	return m, m.Mbit > 0 && slices.Equal(words[1:], m.words())
}

// words returns what follows the mirror's URL in a file.
func (m Mirror) words() []string {
	downlink := strconv.Itoa(m.Mbit)
	uplink := fmt.Sprint(float64(m.Mbit) / 2)
	switch {
	case m.Region != "" && m.Relay:
		return []string{downlink, uplink, "relay", m.Region.String()}
	case m.Region != "":
		return []string{downlink, uplink, "leaf", m.Region.String()}
	case m.Relay:
		return []string{downlink, "relay"}
	}
	return []string{downlink}
}

// Format returns what [Read] reads.
func Format(mirrors []Mirror) (text []byte) {
	for _, m := range mirrors {
		text = fmt.Appendln(text, m.URL, strings.Join(m.words(), " "))
	}
	return text
}
