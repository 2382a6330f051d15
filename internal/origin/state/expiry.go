package state

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A key with a TTL expires at the first command that is dated at or after its end, or once the leaders
// have counted that much running time. So no clock can lengthen its life by more than two ticks and any downtime.
//
// Expiry is then a state of the grant, like revocation, and no clock is asked again. Unlike
// revocation, it casts no doubt on what the key has staged.

// expirer stands for the admin in the record of an expiry.
const expirer = "origin"

// A countdown is the time that a key has left.
type countdown struct {
	Key     string        `json:"key"` // its hash
	Expires time.Time     `json:"expires"`
	Left    time.Duration `json:"left"`
	// Running is unset until the first tick, which measures some time from before the grant.
	Running bool `json:"running,omitempty"`
}

func (c countdown) isDue(now time.Time) bool { return c.Left <= 0 || !now.Before(c.Expires) }

// startCountdown leaves alone one that the key has already.
func (t *grantTable) startCountdown(g control.Grant, now time.Time) {
	key := checkpoint.HashKey(g.Key).String()
	if g.TTL == 0 || slices.ContainsFunc(t.Countdowns, func(c countdown) bool { return c.Key == key }) {
		return
	}
	t.Countdowns = append(t.Countdowns, countdown{Key: key, Expires: g.Expires, Left: min(g.Lifetime(), g.Expires.Sub(now))})
}

func (t *grantTable) countDown(elapsed time.Duration) {
	for i := range t.Countdowns {
		c := &t.Countdowns[i]
		if c.Running {
			c.Left -= elapsed
		}
		c.Running = true
	}
}

// HasCountdowns reports whether any key has yet to expire.
func (t *grantTable) HasCountdowns() bool { return len(t.Countdowns) > 0 }

// HasDueKeys reports whether a command with this date would have a key expire.
func (t *grantTable) HasDueKeys(now time.Time) bool {
	return slices.ContainsFunc(t.Countdowns, func(c countdown) bool { return c.isDue(now) })
}

// expireKeys ends the keys that are due. It returns all of those, and the acts to record for the ones that hadn't ended.
func (t *grantTable) expireKeys(now time.Time) (due []checkpoint.KeyHash, acts []control.Act) {
	if !t.HasDueKeys(now) {
		return nil, nil
	}
	t.Countdowns = slices.DeleteFunc(t.Countdowns, func(c countdown) bool {
		if c.isDue(now) {
			due = append(due, checkpoint.HashKey(c.Key))
		}
		return c.isDue(now)
	})
	var ending []checkpoint.Grant
	for _, key := range due {
		if g, suspended := t.findSuspended(key.String()); suspended {
			ending = append(ending, toCheckpoint(g, checkpoint.Expired))
		}
		for _, g := range t.findHashed(key) {
			if g.inForce() {
				ending = append(ending, toCheckpoint(g.Grant, checkpoint.Expired))
			}
		}
	}
	checkpoint.SortGrants(ending)
	for _, g := range ending {
		t.restoreGrant(g, now)
		acts = append(acts, control.Act{Time: now, By: expirer, Action: control.Expired, Subject: g.Name})
	}
	return due, acts
}

// ExpiredKeys returns those of a name that have not been revoked as well.
func (t *grantTable) ExpiredKeys(name string) (keys []string) {
	for _, g := range t.Grants {
		if g.Name == name && g.state() == checkpoint.Expired {
			keys = append(keys, g.Key)
		}
	}
	slices.Sort(keys)
	return keys
}
