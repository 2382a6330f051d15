package origin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// Decisions are the operator's answers to what a recovery can't settle by itself.
type Decisions struct {
	// UpTo, unless 0, gives up the versions above it.
	UpTo uint64
	// Without names what the recovery may do without: an origin node's address, a
	// mirror's URL, or one of the words below.
	Without []string
	// KeepOrders and DropOrders name, by the file's SHA-256 or as [OtherOrders], the
	// takedowns that a stolen key may have signed or lifted.
	KeepOrders, DropOrders []string
}

// What a recovery can be told to do without, besides single servers.
const (
	SilentMirrors        = "silent-mirrors"
	IncompleteVersions   = "incomplete-versions"
	DamagedFiles         = "damaged-files"
	PermanentRecord      = "record"
	KnownAddress         = "known-address"
	AcknowledgedVersions = "acknowledged-versions"
	RetiredVersions      = "retired-versions"
	EarlierRecovery      = "earlier-recovery"
	OtherHistory         = "other-history"
)

// OtherOrders stands for the doubtful takedowns that are not named one by one.
const OtherOrders = "others"

// Missing is something that a recovery could not get.
type Missing struct {
	Name string // as in [Decisions.Without]
	Why  string
}

func (d Decisions) gaveUp(name string) bool { return slices.Contains(d.Without, name) }

// Refuse returns an error that lists what is missing, unless it has all been given up.
func (d Decisions) Refuse(missing []Missing) error {
	var reasons string
	var flags []string
	for _, m := range missing {
		if d.gaveUp(m.Name) {
			continue
		}
		reasons += "\n  " + m.Why
		if flag := "--without " + m.Name; !slices.Contains(flags, flag) {
			flags = append(flags, flag)
		}
	}
	if len(flags) == 0 {
		return nil
	}
	return fail.As(fail.ErrUnavailable, "nothing has changed, because going on may lose what can still be saved:%s\n"+
		"bring back what you can and run this again; to give the rest up for good, add %s", reasons, strings.Join(flags, " "))
}

// chooseOrders numbers the takedowns that are to stand. To keep a false one would erase
// a sound file, and to drop a true one would serve a bad file, so neither is a default.
func (d Decisions) chooseOrders(found []state.FoundOrder) (orders []trust.Order, _ error) {
	for _, name := range slices.Concat(d.KeepOrders, d.DropOrders) {
		if name != OtherOrders && !slices.ContainsFunc(found, func(order state.FoundOrder) bool { return order.File.String() == name }) {
			return nil, fail.As(fail.ErrUsage, "nothing has changed, because %q is not the SHA-256 of any takedown that was found: "+
				"run this without --keep-takedown and --drop-takedown to see those in doubt", name)
		}
	}
	var undecided strings.Builder
	for _, order := range found {
		name := order.File.String()
		if !slices.Contains(d.KeepOrders, name) && !slices.Contains(d.DropOrders, name) {
			name = OtherOrders
		}
		keep := slices.Contains(d.KeepOrders, name)
		drop := slices.Contains(d.DropOrders, name)
		switch {
		case order.Doubtful && order.MaybeLifted && keep == drop:
			fmt.Fprintf(&undecided, "\n  %s  %q was given and then lifted; to keep it undoes the lift", order.File, order.Reason)
		case order.Doubtful && keep == drop:
			fmt.Fprintf(&undecided, "\n  %s  %q", order.File, order.Reason)
		// Whoever drops all of a thief's orders doesn't mean to lift the true ones.
		case !order.Doubtful && order.MaybeLifted && (keep == drop || drop && name == OtherOrders):
			fmt.Fprintf(&undecided, "\n  %s  %q was lifted; to drop it, name it", order.File, order.Reason)
		case !order.Doubtful || keep:
			order.Lifted = order.Lifted || order.MaybeLifted && drop
			order.ID = uint64(len(orders)) + 1
			orders = append(orders, order.Order)
		}
	}
	if undecided.Len() > 0 {
		return nil, fail.As(fail.ErrUsage, "nothing has changed, because a server has takedowns or lifts that the log lacks, and that a stolen key may have signed:%s\n"+
			"for each, add either --keep-takedown SHA256, which erases the file, or --drop-takedown SHA256, which serves it again; %q stands for all the rest",
			undecided.String(), OtherOrders)
	}
	return orders, nil
}
