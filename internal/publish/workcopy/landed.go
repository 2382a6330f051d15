package workcopy

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/internal/base/durable"
)

// A stage's name is used again after its changes have landed. Those then move to a list of their own,
// so that the tree can't send them to the next stage of that name as if they were still waiting.

// landedSuffix ends the name of such a list. No stage's name has it.
const landedSuffix = " (landed)"

// A StagedRequest is the oldest request behind a list that is not known to have been refused or dropped.
// Revisions land in order, so nothing in the list has landed unless this has.
type StagedRequest struct {
	ID        string `json:"request"`
	Publisher string `json:"publisher"`
}

// A Fate is what has become of a [StagedRequest].
type Fate int

// The fates.
const (
	Waiting Fate = iota
	NeverLanded
	MayHaveLanded
)

// A StageInquiry asks the origin about a request. With [MayHaveLanded], it adds the paths that the stage has now.
type StageInquiry func(ctx context.Context, stage string, request StagedRequest, remaining *Edits) (Fate, error)

func (s Staged) listFile(folder, stage string) string {
	return filepath.Join(folder, stage+"@"+ShortHash(s.place.Prefix))
}

func requestFile(list string) string {
	return filepath.Join(filepath.Dir(list), ShortHash(filepath.Base(list))+".json")
}

// Sending notes a request to a stage, unless an earlier one stands for the list.
func (s Staged) Sending(stage string, request StagedRequest) error {
	for _, folder := range s.folders() {
		if list := s.listFile(folder, stage); exists(list) && !exists(requestFile(list)) {
			if err := durable.WriteJSON(requestFile(list), request); err != nil {
				return err
			}
		}
	}
	return nil
}

// Settle sets apart the changes that have left their stages by landing.
func (s Staged) Settle(ctx context.Context, ask StageInquiry) error {
	return s.eachFile(nil, func(list string) error {
		stage, _, _ := strings.Cut(filepath.Base(list), "@")
		if list != s.listFile(filepath.Dir(list), stage) || strings.HasSuffix(stage, landedSuffix) {
			return nil
		}
		var request StagedRequest
		if err := durable.ReadJSON(requestFile(list), &request); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		remaining := NewEdits(s.options.StateDir)
		defer remaining.Close()
		switch fate, err := ask(ctx, stage, request, remaining); {
		case err != nil:
			return err
		case fate == NeverLanded:
			return os.Remove(requestFile(list))
		case fate == MayHaveLanded:
			return s.moveLanded(ctx, list, s.listFile(filepath.Dir(list), stage+landedSuffix), remaining)
		}
		return nil
	})
}

// moveLanded moves all but the remaining paths from one list to another. It may be repeated after a crash.
func (s Staged) moveLanded(ctx context.Context, from, to string, remaining *Edits) error {
	sent := NewEdits(s.options.StateDir)
	defer sent.Close()
	if err := s.open(ctx, from, func(list StagedList, _ *cursor) error { return sent.addAll(list.Changes) }); err != nil {
		return err
	}
	err := s.rewrite(ctx, to, func(earlier StagedList, _ *cursor, into *Edits) error {
		return errors.Join(into.addAll(sent.Without(remaining)), into.addAll(earlier.Changes))
	})
	if err != nil {
		return err
	}
	return s.rewrite(ctx, from, func(_ StagedList, _ *cursor, into *Edits) error { return into.addAll(sent.Shared(remaining)) })
}
