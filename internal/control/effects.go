package control

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"

	"github.com/harborline/slipway/internal/manifest"
)

// Effects takes the outcome of a dry run, and what it would change, in tree order.
type Effects func(Outcome, changeSeq) error

// sendEffects replies with the outcome's line, and then the changes.
func sendEffects(to Caller) Effects {
	return func(outcome Outcome, effects changeSeq) error {
		line, err := json.Marshal(outcome)
		if err != nil {
			return err
		}
		return writeChanges(to.startReply(), append(line, '\n'), effects)
	}
}

// receiveEffects reads what sendEffects wrote.
func receiveEffects(outcome *Outcome, take Effects) streamedReply {
	return func(body io.Reader) error {
		// The line may be far longer than a buffer.
		limited := &io.LimitedReader{R: body, N: maxReply}
		in := bufio.NewReader(limited)
		line, err := in.ReadBytes('\n')
		if err != nil {
			return &RetryError{Reason: err.Error()}
		}
		if err := json.Unmarshal(line, outcome); err != nil {
			return err
		}
		limited.N = 1<<63 - 1
		return take(*outcome, Stream(in, func(in *bufio.Reader) (manifest.Change, error) {
			c, err := manifest.ReadChange(in)
			if err != nil && !errors.Is(err, io.EOF) {
				return c, &RetryError{Reason: err.Error()}
			}
			return c, err
		}))
	}
}
