// Package standing says what an origin node may do. Every reason for which it may not
// is a row of one table, and every gate of the node asks that table.
package standing

import "slices"

// An Action is something that a node may be forbidden to do.
type Action int

const (
	// Vote is to take the log's messages at all. How much its replies then count
	// is for the log's own restart rule to say.
	Vote Action = iota
	// Lead is to admit callers, and to put any command in the log.
	Lead
	// Publish is to make a version.
	Publish
	// TakeDown is to give or lift a takedown order.
	TakeDown
	// Rotate is to replace the online key.
	Rotate
	// ConfirmHead is to say that a version is the newest, to a reader or in a heartbeat.
	ConfirmHead
	// Announce is to tell mirrors and clients of roots and orders.
	Announce
	// ServeVersions is to offer versions, and their files by path.
	ServeVersions
	// ServeObjects is to give objects and patches by hash.
	ServeObjects

	numActions
)

// A Reason is why a node may not do something. Where several hold, the first is reported.
type Reason int

const (
	// Fenced means that a recovery has replaced the node's cluster.
	Fenced Reason = iota
	// Removed means that the node is no longer a member.
	Removed
	// Forked means that its log has another history than the cluster's.
	Forked
	// Unproven means that its disk may be old.
	Unproven
	// LacksKeys means that it was shown a signed key list that it doesn't have.
	LacksKeys
	// Halted means that the origin was shown a signed version that it doesn't have.
	Halted
	// LacksOrders means that it was shown a takedown order, or a lift, that it doesn't have.
	LacksOrders
	// ExposesFile means that such an order is against a file that it would give.
	ExposesFile
	// JustStarted means that it has yet to hear which takedowns it missed while it was stopped.
	JustStarted
	// CutOff means that it is Unwitnessed, though the fleet is too large to have died by chance.
	CutOff
	// Unwitnessed means that a voter and nine tenths of the mirrors are out of reach, so that a recovery might not be heard of.
	Unwitnessed

	numReasons
)

// forbidden is the table. A node that may miss a takedown must give no file, by path or by hash.
var forbidden = [numReasons][]Action{
	// These may still announce, since receivers ignore what is old or under a retired key.
	Fenced:  {Vote, Lead, Publish, TakeDown, Rotate, ConfirmHead, ServeVersions, ServeObjects},
	Removed: {Lead, Publish, TakeDown, Rotate, ConfirmHead, ServeVersions, ServeObjects},
	// An object is checked by its hash, so an old disk gives no wrong one.
	Unproven: {Lead, Publish, TakeDown, Rotate, ConfirmHead, ServeVersions},
	// Its roots and orders are well signed, and false.
	Forked: {Lead, Publish, TakeDown, Rotate, ConfirmHead, Announce, ServeVersions, ServeObjects},
	// An origin that has lost data still serves what it has, revokes keys and takes files down.
	LacksKeys: {Publish, Rotate, ConfirmHead},
	Halted:    {Publish, Rotate, ConfirmHead},
	// A rotation is the way out if a thief signed the order.
	LacksOrders: {Publish, TakeDown},
	ExposesFile: {Publish, TakeDown, ServeVersions, ServeObjects},
	JustStarted: {ServeVersions, ServeObjects},
	CutOff:      {Publish, Rotate},
	// A recovery beyond the cut would give its key list the same number as a rotation here.
	Unwitnessed: {Rotate},
}

// A Standing has a probe for every Reason, which returns what to tell a caller
// while that reason holds, and nil otherwise. Probes must be quick.
type Standing [numReasons]func() error

// Check returns why the node may not do something now, or nil if it may. It runs only
// the probes that bear on the action.
func (s *Standing) Check(action Action) error {
	for reason, actions := range forbidden {
		if !slices.Contains(actions, action) {
			continue
		}
		if err := s[reason](); err != nil {
			return err
		}
	}
	return nil
}
