package wire

import (
	"context"
	"encoding/json"
	"sort"
)

// PathGaps gives the server's [Gaps], in JSON.
const PathGaps = "/gaps"

const (
	minGap       = 32
	maxGapsBytes = 4 << 20
)

// Gaps are long runs of numbers that a server lacks between two versions that it holds, in order, each
// as its first and last. Years may lie between two tags, and asking for each number would take hours.
type Gaps [][2]uint64

// GapsIn finds the gaps in some rising numbers.
func GapsIn(versions []uint64) Gaps {
	gaps := Gaps{}
	for i := 1; i < len(versions); i++ {
		if versions[i]-versions[i-1] > minGap {
			gaps = append(gaps, [2]uint64{versions[i-1] + 1, versions[i] - 1})
		}
	}
	return gaps
}

// Skip returns a number or, if that lies in a gap, the one below the gap.
func (g Gaps) Skip(version uint64) uint64 {
	i := sort.Search(len(g), func(i int) bool { return g[i][1] >= version })
	if i < len(g) && 0 < g[i][0] && g[i][0] <= version {
		return g[i][0] - 1
	}
	return version
}

// Gaps returns the server's, or none if it doesn't tell. They only save time.
func (c *Client) Gaps(ctx context.Context) (gaps Gaps) {
	data, err := c.documentWithin(ctx, request{path: PathGaps}, maxGapsBytes)
	if err != nil || json.Unmarshal(data, &gaps) != nil {
		return nil
	}
	return gaps
}
