package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"
)

// trueOriginCalls change the repository, or copy it for good. Neither a removed node nor one that a
// recovery has left behind may answer them. Publishes and changes of member have checks of their own.
var trueOriginCalls = []string{
	string(Tag), string(SpreadStage), string(DropStage), string(ResumeStage), string(ReadInventory),
	string(AddGrant), string(AddLimitedGrant), string(Revoke), string(RevokeKey), string(TakeDown), string(LiftTakedown),
}

// postToTrueOrigin is [attempt.post] that checks its node before the call, and again on the reply.
func (l *leaderCheck) postToTrueOrigin(try *attempt, path string, body io.Reader, out any) error {
	if err := l.require(try); err != nil {
		return err
	}
	if err := try.post(string(Leads), noFields(), &Leadership{}); err != nil {
		return err
	}
	if err := l.client.fenceIfLeftBehind(try); err != nil {
		return err
	}
	if err := try.post(path, body, out); err != nil {
		return err
	}
	err := l.client.fenceIfLeftBehind(try)
	if retry, again := errors.AsType[*RetryError](err); again {
		retry.Proposed = true
	}
	return err
}

// fenceIfLeftBehind shows a node what can be learnt of a recovery, and returns a [RetryError] if that stops it.
func (c *Client) fenceIfLeftBehind(try *attempt) error {
	for _, keyList := range [][]byte{c.AskAbout(try.ctx, try.doubt), c.recovery} {
		if keyList == nil {
			continue
		}
		proof, err := json.Marshal(keyList)
		if err != nil {
			return err
		}
		if err := try.post(string(Fence), bytes.NewReader(proof), &None{}); err != nil {
			return err
		}
		if err := try.post(string(Leads), noFields(), &Leadership{}); err != nil {
			return err
		}
	}
	if try.ctx.Err() != nil {
		return &RetryError{Reason: "the servers that might know of a recovery have not had their time"}
	}
	return nil
}

// A clearedDoubt is one whose servers have had their full time, and have shown nothing.
type clearedDoubt struct {
	Doubt
	at time.Time
}

// AskAbout gives a doubt's servers their full time, unless they have only just had it. It returns
// the newest key list that they have and the leader lacks, or nil. The doubt may be nil.
func (c *Client) AskAbout(ctx context.Context, doubt *Doubt) []byte {
	if doubt == nil || c.keys == nil {
		return nil
	}
	last := c.cleared.Load()
	if last != nil && time.Since(last.at) < RecentAskTimeout && last.KeySeq == doubt.KeySeq && slices.Equal(last.Absent, doubt.Absent) {
		return nil
	}
	keyList := doubt.Ask(ctx, c.keys)
	if keyList == nil && ctx.Err() == nil {
		c.cleared.Store(&clearedDoubt{*doubt, time.Now()})
	}
	return keyList
}
