package control

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"

	"github.com/harborline/slipway/internal/format/manifest"
)

// Effects takes the outcome of a dry run, and what it would change, in tree order.
type Effects func(Outcome, changeSeq) error

// sendChanges replies with a line of JSON, and then the changes.
func sendChanges[T any](to Caller) func(T, changeSeq) error {
	return func(header T, changes changeSeq) error {
		line, err := json.Marshal(header)
		if err != nil {
			return err
		}
		return writeChanges(to.startReply(), append(line, '\n'), changes)
	}
}

// receiveChanges reads what sendChanges wrote.
func receiveChanges[T any](header *T, take func(T, changeSeq) error) streamedReply {
	return func(body io.Reader) error {
		// The line may be far longer than a buffer.
		limited := &io.LimitedReader{R: body, N: maxReply}
		in := bufio.NewReader(limited)
		line, err := in.ReadBytes('\n')
		if err != nil {
			return &RetryError{Reason: err.Error()}
		}
		if err := json.Unmarshal(line, header); err != nil {
			return err
		}
		limited.N = 1<<63 - 1
		return take(*header, Stream(in, func(in *bufio.Reader) (manifest.Change, error) {
			c, err := manifest.ReadChange(in)
			if err != nil && !errors.Is(err, io.EOF) {
				return c, &RetryError{Reason: err.Error()}
			}
			return c, err
		}))
	}
}

// WriteChanges encodes changes for [manifest.ReadChange].
func WriteChanges(to io.Writer, changes changeSeq) error {
	err := writeChanges(to, nil, changes)
	if source, ok := errors.AsType[sourceError](err); ok {
		return source.error
	}
	return err
}
