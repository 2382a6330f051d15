package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/consensus/replica"
	"github.com/harborline/slipway/internal/fail"
)

// Survivors is what is left of a cluster that has lost its majority.
type Survivors struct {
	Cluster string
	Members []Member
	// Logs are what [Node.CopyLog] gave on the other nodes.
	Logs [][]byte
}

// A Choice says which of the survivors' logs a recovery starts from.
type Choice struct {
	Chosen   uint64   // the node whose log it is
	Compared []uint64 // the nodes whose logs had entries, in order
	// Commit is the last index that is known to have been committed.
	Commit uint64
	// Elected says that the logs were a majority's. The chosen node could then
	// have won an election, so no other entry was committed at any of its indexes.
	Elected bool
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
	best, choice := old.choose(cfg.ID, own)
	var leftBehind []uint64
	for _, m := range old.Members {
		if !slices.ContainsFunc(cfg.Members, func(kept Member) bool { return kept.ID == m.ID }) {
			leftBehind = append(leftBehind, m.ID)
		}
	}
	image, err := replica.Refound(best, cfg.Members, leftBehind, sm, func() ([]byte, error) { return last(choice) })
	if err != nil {
		return fmt.Errorf("recover %s: %w", log.path, err)
	}
	return log.replace(image)
}

// choose picks among the logs of one cluster as an election would: by the last
// entry's term, and then by its index.
func (s Survivors) choose(self uint64, own logContents) (replica.Image, Choice) {
	// A disk from before an earlier recovery belongs to an earlier cluster.
	cluster := s.Cluster
	if own.owner != "" {
		_, cluster = parseOwner(own.owner)
	}
	best := own.image
	choice := Choice{Chosen: self}
	if best.Position().LastIndex > 0 {
		choice.Compared = []uint64{self}
	}
	for _, data := range s.Logs {
		other, err := parseLog(data)
		id, itsCluster := parseOwner(other.owner)
		at := other.image.Position()
		if err != nil || itsCluster != cluster || at.LastIndex == 0 || slices.Contains(choice.Compared, id) {
			continue
		}
		choice.Compared = append(choice.Compared, id)
		bestAt := best.Position()
		if cmp.Or(cmp.Compare(at.LastTerm, bestAt.LastTerm), cmp.Compare(at.LastIndex, bestAt.LastIndex)) > 0 {
			best = other.image
			choice.Chosen = id
		}
	}
	slices.Sort(choice.Compared)

	votes := 0
	for _, m := range s.Members {
		if slices.Contains(choice.Compared, m.ID) {
			votes++
		}
	}
	choice.Commit = best.Commit
	choice.Elected = cluster == s.Cluster && votes > len(s.Members)/2
	return best, choice
}

// parseOwner reads the owner of a log. It returns zeros for any other text.
func parseOwner(owner string) (id uint64, cluster string) {
	node, cluster, _ := strings.Cut(owner, " of ")
	id, _ = strconv.ParseUint(strings.TrimPrefix(node, "node "), 10, 64)
	return id, cluster
}
