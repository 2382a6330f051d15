package trust

import (
	"cmp"
	"slices"
)

// ParseMirrors decodes a mirror list without checking who signed it. It is for
// a note that was verified before it was stored.
func ParseMirrors(note []byte) (MirrorList, error) {
	var list MirrorList
	if _, err := parse(note, &list, nil); err != nil {
		return MirrorList{}, err
	}
	return list, nil
}

// Weight is a mirror's share of the readers.
func (m Mirror) Weight() float64 {
	const unmeasured = 10e6 / 8
	return cmp.Or(float64(m.Uplink), unmeasured)
}

// Shuffle returns the mirrors in a random order, with those that were keeping up
// before the others. A mirror's chance to come early is in proportion to its
// uplink, so readers who each shuffle the list load the mirrors evenly. exp
// gives exponentially distributed numbers.
func Shuffle(mirrors []Mirror, exp func() float64) []Mirror {
	type ranked struct {
		Mirror
		key float64
	}
	ranking := make([]ranked, len(mirrors))
	for i, m := range mirrors {
		ranking[i] = ranked{m, exp() / m.Weight()}
	}
	slices.SortFunc(ranking, func(a, b ranked) int {
		switch {
		case a.Fresh == b.Fresh:
			return cmp.Compare(a.key, b.key)
		case a.Fresh:
			return -1
		}
		return +1
	})
	shuffled := make([]Mirror, len(ranking))
	for i, e := range ranking {
		shuffled[i] = e.Mirror
	}
	return shuffled
}

// Draw returns the URLs of the first n mirrors after a [Shuffle].
func Draw(mirrors []Mirror, n int, exp func() float64) (urls []string) {
	for _, m := range Shuffle(mirrors, exp)[:min(len(mirrors), n)] {
		urls = append(urls, m.URL)
	}
	return urls
}
