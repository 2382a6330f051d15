package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

func TestOnlySoundLogsOfTheChosenLogsVotersElect(t *testing.T) {
	logOf := func(node, last uint64, damaged bool, voters ...uint64) Log {
		roster := replica.Roster{Voters: voters}
		image := replica.Image{Entries: []*pb.Entry{{Index: &last, Term: new(uint64(1))}}}
		return Log{Node: node, Cluster: "c", Roster: roster, committed: roster, image: image, damaged: damaged}
	}
	for name, test := range map[string]struct {
		logs    []Log
		elected bool
	}{
		"two of three":             {[]Log{logOf(1, 5, false, 1, 2, 3), logOf(2, 9, false, 1, 2, 3)}, true},
		"one of them damaged":      {[]Log{logOf(1, 5, true, 1, 2, 3), logOf(2, 9, false, 1, 2, 3)}, false},
		"a node and its backup":    {[]Log{logOf(2, 5, false, 1, 2, 3), logOf(2, 9, false, 1, 2, 3)}, false},
		"a backup from before all": {[]Log{logOf(1, 5, false, 1), logOf(2, 9, false, 2, 3, 4)}, false},
	} {
		if best, choice := choose(test.logs, "c"); best.image.Position().LastIndex != 9 || choice.Elected != test.elected {
			t.Errorf("%s: chose %+v, with %+v", name, best.image.Position(), choice)
		}
	}
}

func TestAnUnmarkedEntryIsCommittedOnlyIfAMajorityStoredItInItsTerm(t *testing.T) {
	logOf := func(node, last, lastTerm, term uint64) Log {
		roster := replica.Roster{Voters: []uint64{1, 2, 3}}
		image := replica.Image{HardState: replica.HardState{Term: term, Commit: 3}, Entries: []*pb.Entry{{Index: &last, Term: &lastTerm}}}
		return Log{Node: node, Cluster: "c", Roster: roster, committed: roster, image: image}
	}
	for name, test := range map[string]struct {
		other  Log
		commit uint64
	}{
		"both have it":           {logOf(2, 9, 2, 2), 9},
		"one is a snapshot":      {logOf(2, 5, 2, 2), 5},
		"of an earlier term":     {logOf(2, 5, 1, 2), 3},
		"a later leader sent it": {logOf(2, 9, 2, 4), 3},
		"a node and its backup":  {logOf(1, 9, 2, 2), 3},
	} {
		if _, choice := choose([]Log{logOf(1, 9, 2, 2), test.other}, "c"); choice.Commit != test.commit {
			t.Errorf("%s: committed up to %d", name, choice.Commit)
		}
	}
}
