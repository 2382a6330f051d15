package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
	"github.com/harborline/slipway/internal/store/disk"
)

// A Log is what one node's disk holds, as a recovery reads it.
type Log struct {
	Node    uint64
	Cluster string
	// Roster is the membership after the last entry, committed or not.
	replica.Roster
	// Copied says that the node's folder is a copy, and so may be a backup.
	Copied bool

	image     replica.Image
	committed replica.Roster
	damaged   bool
	cut       bool // sound records follow a damaged one, and are left out
	torn      bool // it ends in an unreadable record, as a power cut may leave
}

// NoteShort is for a log that lacks entries which its node had applied. If its last record is
// unreadable, that is then damage, and no torn write. It reports whether that is news.
func (l *Log) NoteShort() bool {
	if !l.torn || l.cut {
		return false
	}
	l.damaged, l.cut = true, true
	return true
}

// ParseLog reads what [Node.CopyLog] gave.
func ParseLog(data []byte) (Log, error) {
	contents, err := parseLog(data)
	if err != nil {
		return Log{}, err
	}
	return logOf(contents)
}

// ReadLog reads the log of the stopped node in dir. A missing one is empty.
func ReadLog(dir string) (Log, error) {
	data, err := os.ReadFile(filepath.Join(dir, "log"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Log{}, err
	}
	log, err := ParseLog(data)
	log.Copied, _ = disk.IsCopy(filepath.Join(dir, IdentityFile)) // true if it can't tell
	return log, err
}

// Replay applies every entry to sm, committed or not.
func (l Log) Replay(sm StateMachine) error { return l.image.Replay(sm) }

func logOf(contents logContents) (log Log, err error) {
	log = Log{image: contents.image, damaged: contents.damaged || contents.image.Taint.Altered, cut: contents.damaged, torn: contents.unread > 0}
	log.Node, log.Cluster = parseOwner(contents.owner)
	if log.committed, err = log.image.RosterAt(log.image.Commit); err != nil {
		return log, err
	}
	log.Roster, err = log.image.RosterAt(math.MaxUint64)
	return log, err
}

// Empty reports whether the log has never had an entry.
func (l Log) Empty() bool { return l.image.Position().LastIndex == 0 }

// Survivors is what is left of a cluster that has lost its majority.
type Survivors struct {
	// Cluster is the one whose logs count. If it is empty, that is the recovered node's.
	Cluster string
	// Members are those of the node's config.
	Members []Member
	// Logs are the other nodes'.
	Logs []Log
}

// A Choice says which of the survivors' logs a recovery starts from.
type Choice struct {
	// Commit is the last index that is known to have been committed.
	Commit uint64
	// Elected says that the logs were a majority's. The chosen node could then
	// have won an election, unless disks were rolled back unnoticed.
	Elected bool
	// Sole says that the chosen node was the only voter, so that no other can have overruled its entries.
	Sole bool
	// Complete says that none of that majority is known to be a copy either. The chosen log
	// then has every entry that was ever committed, unless disks were rolled back unnoticed.
	Complete bool
	// Overrulable says that the other nodes may have elected a leader without its last entries, and refused their requests.
	Overrulable bool
	// Cut says that the chosen log has lost its later entries to damage.
	Cut bool
	// LeftBehind are all the other nodes that any log or the config names.
	LeftBehind []uint64
}

// CopyLog writes out this node's log as it is on disk, for a recovery on another
// node. A record that is being appended may be cut short, as by a crash.
func (n *Node) CopyLog(w io.Writer) error {
	file, err := os.Open(n.log.path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(w, file)
	return err
}

// OnCopy reports whether this node's folder may be a copy that has yet to be found current.
func (n *Node) OnCopy() bool { return n.log.mayBeCopy() }

func (l *logFile) mayBeCopy() bool {
	copied, _ := disk.IsCopy(l.identityPath()) // true if it can't tell
	return copied
}

// Recover makes the stopped node in cfg.Dir the start of a new cluster,
// cfg.Cluster, of cfg.Members. The others must start empty.
//
// It takes the most up-to-date of this node's log and the survivors', and leaves
// sm with every entry applied, committed or not. Then last is called, and the
// entry that it returns is applied too. The log is replaced in one step, at the end.
func Recover(cfg Config, old Survivors, sm StateMachine, last func(Choice) ([]byte, error)) (err error) {
	if err := cfg.check(); err != nil {
		return err
	}
	log, own, err := openLog(cfg, cmp.Or(cfg.Logger, slog.Default()))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.close()) }()
	if own.owner == log.owner {
		return fail.As(fail.ErrUsage, "%s already belongs to cluster %q: a recovered cluster needs a new name", log.path, cfg.Cluster)
	}
	ownLog, err := logOf(own)
	if err != nil {
		return fmt.Errorf("read %s: %w", log.path, err)
	}
	ownLog.Copied = log.mayBeCopy()
	logs := append([]Log{ownLog}, old.Logs...)
	best, choice := old.Choose(ownLog)
	choice.LeftBehind = slices.DeleteFunc(everyNode(old.Members, logs), func(id uint64) bool {
		return slices.ContainsFunc(cfg.Members, func(kept Member) bool { return kept.ID == id })
	})
	image, err := replica.Refound(best.image, cfg.Members, choice.LeftBehind, sm, func() ([]byte, error) { return last(choice) })
	if err != nil {
		return fmt.Errorf("recover %s: %w", log.path, err)
	}
	if err := log.replace(image); err != nil {
		return err
	}
	log.trustRecovered()
	return nil
}

// Choose returns the log that [Recover] would start from, on the node whose log is own.
func (s Survivors) Choose(own Log) (Log, Choice) {
	best, choice := choose(append([]Log{own}, s.Logs...), cmp.Or(s.Cluster, own.Cluster))
	choice.Cut = best.cut || (best.Empty() && own.cut)
	choice.Complete = choice.Elected && (len(best.Voters) > 1 || !best.Copied)
	choice.Sole = choice.Elected && len(best.Voters) == 1 && len(best.committed.Voters) == 1
	return best, choice
}

// choose picks among the logs of one cluster as an election would: by the last
// entry's term, and then by its index. One that is known to have forked comes last.
func choose(logs []Log, cluster string) (best Log, _ Choice) {
	sound := map[uint64]bool{}
	for _, log := range logs {
		if log.Cluster != cluster || log.Empty() {
			continue
		}
		// A log that is damaged, or was found to be old, may have lost what its node promised, so it is no vote.
		// Nor is a copy, unless no other node could have overruled its entries.
		mayBeOld := log.damaged || (log.Copied && len(log.Voters) > 1)
		sound[log.Node] = sound[log.Node] || !mayBeOld
		if best.Empty() || log.isBetterThan(best) {
			best = log
		}
	}
	majorityOf := func(voters []uint64) bool {
		missing := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return sound[id] })
		return 2*len(missing) < len(voters)
	}
	choice := Choice{Commit: max(best.image.Commit, best.sharedEnd(logs, false)), Elected: majorityOf(best.Voters) && majorityOf(best.committed.Voters)}
	choice.Overrulable = !choice.Elected && best.sharedEnd(logs, true) < best.image.Position().LastIndex
	return best, choice
}

// sharedEnd returns the last of l's entries that a majority had stored while its term lasted, or 0.
// That committed it, however old the logs are. withLeader takes it that the term's leader had stored all that it sent.
func (l Log) sharedEnd(logs []Log, withLeader bool) uint64 {
	last := l.image.Position()
	stored := map[uint64]uint64{}
	for _, log := range logs {
		if at := log.image.Position(); log.Cluster == l.Cluster && !log.damaged && !log.image.Taint.Forked && at.Term == last.LastTerm && at.LastTerm == last.LastTerm {
			stored[log.Node] = max(stored[log.Node], at.LastIndex)
			withLeader = withLeader && at.Vote != log.Node // or this may be the leader's
		}
	}
	if len(l.Voters) < 2 || !slices.Equal(l.Voters, l.committed.Voters) {
		return 0
	}
	var ends []uint64
	for _, id := range l.Voters {
		ends = append(ends, stored[id])
	}
	if slices.Sort(ends); withLeader {
		ends = append(ends[1:], last.LastIndex)
	}
	return ends[(len(ends)-1)/2]
}

func (l Log) isBetterThan(other Log) bool {
	if l.image.Taint.Forked != other.image.Taint.Forked {
		return other.image.Taint.Forked
	}
	at := l.image.Position()
	otherAt := other.image.Position()
	return cmp.Or(cmp.Compare(at.LastTerm, otherAt.LastTerm), cmp.Compare(at.LastIndex, otherAt.LastIndex), cmp.Compare(l.image.Commit, other.image.Commit)) > 0
}

// everyNode returns the IDs of the members, and of the logs' present and former ones, in order.
func everyNode(members []Member, logs []Log) (ids []uint64) {
	for _, log := range logs {
		members = slices.Concat(members, log.Members)
		ids = append(ids, log.Removed...)
	}
	for _, m := range members {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// parseOwner reads the owner of a log. It returns zeros for any other text.
func parseOwner(owner string) (id uint64, cluster string) {
	node, cluster, _ := strings.Cut(owner, " of ")
	id, _ = strconv.ParseUint(strings.TrimPrefix(node, "node "), 10, 64)
	return id, cluster
}
