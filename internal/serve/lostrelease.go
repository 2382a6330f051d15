package serve

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/pgp"
	"github.com/harborline/slipway/internal/format/trust"
)

var errLostRelease = refusal{http.StatusConflict, "your index is of a version that a recovery lost, and apt would keep it: delete this source's files in /var/lib/apt/lists"}

// checkLostRelease refuses an apt that holds a Release which a recovery has lost. It would ignore one with an earlier Date, and report success.
// It gives itself away by the time of its copy: later than the file's own, and before the recovery.
func (f *fileHandler) checkLostRelease(r *http.Request, root trust.SignedRoot, path string) error {
	if _, name := manifest.Split(path); name != "InRelease" && name != "Release" {
		return nil
	}
	since, _ := http.ParseTime(r.Header.Get("If-Modified-Since")) // long ago, if there is none
	held, recoveries := since.Unix(), f.board.State().Checkpoint
	if held <= 0 {
		return f.askForReleaseTime(r, root, path)
	}
	if held >= recoveries.RecoveredAt(root.Version) {
		return nil
	}
	for epoch := range trust.Epoch(root.Version) {
		if held == recoveries.RecoveredAt(epoch*trust.EpochSize+1) { // this same file had that time
			return nil
		}
	}
	file, err := f.reader.find(r.Context(), root, path)
	if err != nil {
		return err
	}
	if file.Kind == manifest.File && held > file.Stamp {
		return errLostRelease
	}
	return nil
}

// ErrUseRelease is no failure: apt goes on with the suite's other two files.
var ErrUseRelease error = refusal{http.StatusNotFound, "until this suite is signed again after a recovery, apt gets its Release and Release.gpg instead"}

// largestRelease is several times the size of any distribution's.
const largestRelease = 2 << 20

// askForReleaseTime sends an apt that has named no time on from InRelease to Release, if that is from before a recovery and serves as well.
// One that lacks the archive's key keeps its copy under that name, and tells its time only there.
func (f *fileHandler) askForReleaseTime(r *http.Request, root trust.SignedRoot, path string) error {
	suite, isInline := strings.CutSuffix(path, "InRelease")
	recoveredAt := f.board.State().Checkpoint.RecoveredAt(root.Version)
	if !isInline || recoveredAt == 0 || !strings.Contains(r.UserAgent(), "APT-HTTP/") {
		return nil
	}
	var files [3]manifest.Entry
	for i, name := range []string{"Release", "Release.gpg", "InRelease"} {
		file, err := f.reader.find(r.Context(), root, suite+name)
		if err != nil || file.Kind != manifest.File || file.Size > largestRelease {
			return err
		}
		files[i] = file
	}
	withheld := func(file manifest.Entry) bool { return f.board.State().Takedowns.Check(file.Sum) != nil }
	if files[0].Stamp >= recoveredAt || slices.ContainsFunc(files[:], withheld) {
		return nil
	}
	key := keyOf(object.Sum(slices.Concat(files[0].Sum[:], files[1].Sum[:], files[2].Sum[:])), keptStandsIn)
	verdict, found := f.reader.cache.get(key)
	if !found {
		var texts [3][]byte
		for i, file := range files {
			var err error
			if texts[i], err = f.reader.readAll(r.Context(), file); err != nil {
				return err
			}
		}
		if verdict = []byte{0}; pgp.CanStandIn(texts[0], texts[1], texts[2]) {
			verdict[0] = 1
		}
		f.reader.cache.put(key, verdict)
	}
	if verdict[0] == 1 {
		return ErrUseRelease
	}
	return nil
}

func (rd *storeReader) readAll(ctx context.Context, file manifest.Entry) (text []byte, _ error) {
	for chunk, err := range rd.chunksToSend(ctx, file) {
		if err != nil {
			return nil, err
		}
		var o object.Object
		err := Fetching(ctx, rd.store.Await, func() (err error) {
			o, err = rd.chunk(ctx, chunk, nil)
			return err
		})
		if err != nil {
			return nil, err
		}
		text = append(text, o.Plain...)
	}
	return text, nil
}
