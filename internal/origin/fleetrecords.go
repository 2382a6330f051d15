package origin

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	// recordsFile, in a node's folder, has its copy of the fleet's records. They are too large for the store's catalog.
	recordsFile = "fleet-records.json"

	// leadersRecordsCall gets the leader's records, unless they have the given sum.
	leadersRecordsCall control.Call[uint64, *summedRecords] = "/v1/peer/records"
	// savedRecordsCall gets a node's own copy.
	savedRecordsCall control.Call[control.None, fleet.Records] = "/v1/peer/records/saved"
)

type summedRecords struct {
	Sum     uint64        `json:"sum"`
	Records fleet.Records `json:"records"`
}

// A recordKeeper keeps a node's copy of the fleet's records. Copies are merged and never replaced,
// and a new leader asks for them all, so they last as long as any node's disk does.
type recordKeeper struct {
	*registrar
	path string
}

// load returns the saved records of the servers that still have keys.
func (k recordKeeper) load() fleet.Records {
	records := fleet.Records{}
	if err := durable.ReadJSON(k.path, &records); err != nil || records == nil {
		return fleet.Records{} // the other nodes have copies
	}
	keepGranted(records, k.replica.grantedMirrors())
	return records
}

// run saves the leader's records when they change, until ctx ends.
func (k recordKeeper) run(ctx context.Context) {
	warn := warnOnce(k.replica.log, "can't save the fleet's records")
	var savedSum uint64
	var led *leaderState
	delay.Every(ctx, saveTablesEvery, func() {
		led = k.gateway.leader.Load()
		next, err := k.serveLeaders(ctx, control.Caller{}, savedSum)
		if leader, remote := k.members.RemoteLeader(); remote {
			next, err = leadersRecordsCall.Do(ctx, k.peers.Control(leader), savedSum)
		}
		if err != nil || next == nil {
			return
		}
		if err = k.save(next.Records); err == nil {
			savedSum = next.Sum
		}
		warn(ctx, err)
	})
	if led != nil {
		_ = k.save(led.register.Records()) // check-ins make up for most of what this would have added
	}
}

func (k recordKeeper) save(records fleet.Records) error {
	if _, err := os.Stat(k.path); err != nil && len(records) == 0 {
		return nil
	}
	records.Merge(k.load())
	return durable.WriteJSON(k.path, records)
}

// gather gives a new leader's register each other member's copy, as they answer, until ctx ends.
func (k recordKeeper) gather(ctx context.Context, register *fleet.Register) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, m := range k.members.Status().Members {
		if m.ID == k.members.Self {
			continue
		}
		asking.Go(func() {
			for wait := time.Duration(0); delay.For(ctx, wait); wait = min(max(2*wait, saveTablesEvery), time.Minute) {
				if _, isMember := k.members.Lookup(m.ID); !isMember {
					return
				}
				if records, err := savedRecordsCall.Do(ctx, k.peers.Control(m.Member), control.None{}); err == nil {
					keepGranted(records, k.replica.grantedMirrors())
					register.Inherit(records)
					return
				}
			}
		})
	}
}

func (k recordKeeper) serveLeaders(_ context.Context, _ control.Caller, known uint64) (*summedRecords, error) {
	leader := k.gateway.leader.Load()
	if leader == nil {
		return nil, errNotLeader
	}
	if sum := leader.register.RecordsSum(time.Now()); sum != known {
		return &summedRecords{sum, leader.register.Records()}, nil
	}
	return nil, nil
}

func (k recordKeeper) serveSaved(context.Context, control.Caller, control.None) (fleet.Records, error) {
	return k.load(), nil
}

// readRecords serves [control.ReadRecords].
func (s *adminService) readRecords(ctx context.Context, from control.Caller, _ control.None) (fleet.Records, error) {
	leader, _, err := s.gateway.admit(ctx, from, control.MayGrantMirrors)
	if err != nil {
		return nil, err
	}
	return leader.register.Records(), nil
}

// setListing serves [control.SetListing].
func (s *adminService) setListing(ctx context.Context, from control.Caller, listing control.Listing) (control.None, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayGrantMirrors); err != nil {
		return control.None{}, err
	}
	release, err := s.awaitKeyChange(ctx, from)
	if err != nil {
		return control.None{}, err
	}
	defer release()
	return control.None{}, s.execute(ctx, from, control.MayGrantMirrors, state.Command{Listing: &listing})
}

// AddFleetRecords merges a backup's records into the folder's own.
func (f *Folder) AddFleetRecords(records fleet.Records) error {
	if len(records) == 0 {
		return nil
	}
	path := filepath.Join(f.dir, recordsFile)
	var own fleet.Records
	if durable.ReadJSON(path, &own) == nil { // a node would do without a damaged file too
		records.Merge(own)
	}
	return durable.WriteJSON(path, records)
}
