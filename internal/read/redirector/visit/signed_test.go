package visit

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

// check asks as dnf 5 does for signed repositories, when it finds nothing new or lacks their key. It returns the version that the first gets.
func (c *client) check(repositories ...int) (first uint64) {
	c.now = c.now.Add(2 * Pause)
	request := func(repository int, name string) Request {
		path := fmt.Sprint(repository, "/repodata/", name)
		return Request{Path: path}.From("GET", "libdnf", filename.KindOf(path), false)
	}
	for i := 0; i < len(repositories); i += 3 {
		var held []Request
		for _, repository := range repositories[i : i+3] {
			r := request(repository, "repomd.xml")
			if c.Visit = c.Ask(r, c.offer(), c.now); c.Holds(r) {
				held = append(held, r)
			}
		}
		for _, r := range held {
			c.Visit = c.Take(r, c.now)
		}
		for _, repository := range repositories[i : i+3] {
			c.Visit = c.Ask(request(repository, "repomd.xml.asc"), c.offer(), c.now)
		}
		if i == 0 {
			first = c.Version
		}
	}
	return first
}

// A dnf that is refused the key fetches those repositories again all the same. One that is interrupted doesn't.
func TestDnf5ThatGetsItsKeyAtALaterTryKeepsItsVersion(t *testing.T) {
	all := [][]int{{0, 1, 2, 3, 4, 5}, {5, 3, 1, 0, 4, 2}}
	for _, earlier := range [][][]int{{all[0], {4, 3, 5}}, all[:1], all} {
		c := newClient(t, true)
		for _, round := range earlier {
			c.check(round...)
		}
		c.newest++
		c.want(1, c.check(2, 0, 5, 4, 1, 3))
		c.want(1, c.check(3, 4, 5))
	}
}

func TestKnownDnf5WithSignedRepositoriesGetsTheNewestVersion(t *testing.T) {
	c := newClient(t, true)
	c.check(0, 1, 2, 3, 4, 5)
	c.newest++
	c.check(3, 5, 1, 0, 4, 2)
	var fault error
	if got := c.check(1, 4, 0, 5, 2, 3); got != 2 {
		fault = fmt.Errorf("it stays at version %d", got)
	}
	testbug.Known(t, "dnf5-with-signed-repositories-stays-stale", fault)
}
