package admin

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/trust"
)

// With --up-to, the online key may be stolen, and the thief may run a copy of a node. Its log
// could well be the best one, with other versions under the numbers that the operator trusts.

// mayBeThiefs reports whether an origin node is given up along with the last versions.
// Its log is then never read.
func (s *survey) mayBeThiefs(address string) bool {
	return s.UpTo > 0 && address != "" && slices.Contains(s.Without, address)
}

// mayBeForged reports whether a root comes from such a node, and would be kept. Its later
// ones are of use, since they show what the thief replaced.
func (s *survey) mayBeForged(from *server, note []byte) bool {
	if !s.mayBeThiefs(from.address) {
		return false
	}
	root, _ := trust.ParseRoot(note) // or none
	return root.Version <= s.UpTo
}

// strangers returns the nodes that gave a log, though only the online key says that they are members.
// The known ones are at the given addresses, in the disk's log, or in a known node's.
func (s *survey) strangers(known []string, own consensus.Log) (missing []origin.Missing) {
	if s.UpTo == 0 {
		return nil
	}
	learn := func(log consensus.Log) {
		for _, m := range log.Members {
			known = append(known, peer.ToPublic(m).Address)
		}
	}
	learn(own)
	unknown := slices.DeleteFunc(s.originNodes(), func(node *server) bool { return node.log == nil })
	for {
		i := slices.IndexFunc(unknown, func(node *server) bool { return slices.Contains(known, node.address) })
		if i < 0 {
			break
		}
		learn(*unknown[i].log)
		unknown = slices.Delete(unknown, i, i+1)
	}
	for _, node := range unknown {
		why := fmt.Sprintf("origin node %s may be a thief's, since neither repo.toml nor a known node's log names it: if it is yours, give --repo a repo.toml that does", node.address)
		missing = append(missing, origin.Missing{Name: node.address, Why: why})
	}
	return missing
}
