// Package mirrorcheck tries a mirror's URL from outside, as a client would, and
// compares the answers with the origin's own copy. Package fleet decides when
// to check, and what follows from the outcome.
package mirrorcheck

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
)

const (
	// timeout allows for a slow link whose queue is full.
	timeout = 20 * time.Second
	// rootWait is how long a mirror that has just started may take to hear of a version.
	rootWait = 2 * time.Second
	// ownWait is how long a busy leader may take to store a version that a follower has given to mirrors.
	ownWait = timeout / 2
)

var errWrongBytes = errors.New("its bytes differ from the origin's")

// Checker checks mirrors. It is safe for concurrent use.
type Checker struct {
	Store *store.Store
	Chain func() *trust.Chain
	// TakenDown, unless nil, reports whether mirrors are to refuse the file with that SHA-256.
	TakenDown func(object.ID) bool
	// Await, unless nil, returns once Store has been given that version or a later, or ctx has ended.
	Await func(ctx context.Context, version uint64)
	// Origins returns the origin nodes' URLs. Where they are decides which
	// addresses a mirror may have.
	Origins func() []string
}

// Check makes five small requests at most.
func (c Checker) Check(ctx context.Context, check fleet.Check) fleet.Outcome {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	client := wire.Guard{Origins: c.Origins()}.Client()
	defer client.CloseIdleConnections()

	outcome, err := c.check(ctx, client, check)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%s gave no answer within %v", check.URL, timeout)
	}
	if err != nil {
		return fleet.Outcome{Failure: err.Error(), WrongBytes: errors.Is(err, errWrongBytes), BadAddress: errors.Is(err, wire.ErrBadAddress)}
	}
	return outcome
}

func (c Checker) check(ctx context.Context, client *http.Client, check fleet.Check) (fleet.Outcome, error) {
	mirror := wire.NewClient(check.URL, client)
	if check.Version == 0 {
		return fleet.Outcome{}, c.knowsOf(ctx, mirror, check.Due)
	}
	head, err := mirror.Head(ctx, false)
	if err != nil {
		return fleet.Outcome{}, err
	}
	offered, err := c.Chain().OpenRoot(head.Root)
	if err != nil {
		return fleet.Outcome{}, fmt.Errorf("%s offers no version of this repository: %w", check.URL, err)
	}
	if offered.Version < check.Version {
		return fleet.Outcome{}, fmt.Errorf("%s offers version %d, though the mirror reports %d", check.URL, offered.Version, check.Version)
	}

	compared, err := c.compareSample(ctx, client, check.URL, offered.Version)
	if err != nil {
		return fleet.Outcome{}, err
	}
	passed := fleet.Outcome{Offered: offered.Version, Compared: compared}
	if offered.Tree.IsZero() {
		return passed, nil
	}
	err = readByHash(ctx, mirror, offered.Tree)
	if errors.Is(err, wire.ErrBusy) {
		return passed, nil // a client would wait its turn
	}
	if err != nil {
		return fleet.Outcome{}, fmt.Errorf("no Slipway client can read from it: %w", err)
	}
	return passed, nil
}

// compareSample reads some of a file as a stock client would, unless the origin doesn't hold the version.
func (c Checker) compareSample(ctx context.Context, client *http.Client, mirror string, version uint64) (compared bool, err error) {
	if c.Await != nil {
		brief, cancel := context.WithTimeout(ctx, ownWait)
		defer cancel()
		c.Await(brief, version)
	}
	own, release, err := c.Store.Acquire(version)
	if err != nil {
		return false, nil
	}
	defer release()
	file, err := pickSample(ctx, c.Store, own.Tree)
	if err != nil {
		return true, nil // the error is the origin's own, such as damage that awaits repair
	}
	err = compare(ctx, client, mirror+"/v/"+strconv.FormatUint(version, 10), file)
	if c.TakenDown != nil && c.TakenDown(file.sum) {
		return true, nil
	}
	return true, err
}

// knowsOf requires a mirror that holds no version to announce that one, or a later.
func (c Checker) knowsOf(ctx context.Context, mirror *wire.Client, version uint64) error {
	if version == 0 {
		_, err := mirror.Watch(ctx, wire.Watch{Wait: time.Millisecond})
		return err
	}
	announced, err := mirror.Watch(ctx, wire.Watch{After: version - 1, Wait: rootWait})
	if err != nil {
		return err
	}
	root, err := c.Chain().OpenRoot(announced.Root)
	if err != nil || root.Version < version {
		return fmt.Errorf("%s doesn't know of version %d of this repository", mirror, version)
	}
	return nil
}

// compare reads a sample from the version at that URL.
func compare(ctx context.Context, client *http.Client, version string, file sample) error {
	address := version + (&url.URL{Path: "/" + file.path}).EscapedPath()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	if !file.whole {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", file.offset, file.offset+uint64(len(file.bytes))-1))
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()

	want := file.bytes
	limit := len(want) + 1 // so that bytes added at the end show
	switch {
	case response.StatusCode == http.StatusOK && !file.whole: // a proxy may ignore Range
		want = file.start
		limit = len(want)
	case response.StatusCode != http.StatusOK && response.StatusCode != http.StatusPartialContent:
		return fmt.Errorf("%d %s for %s", response.StatusCode, http.StatusText(response.StatusCode), address)
	}
	got, err := io.ReadAll(io.LimitReader(response.Body, int64(limit)))
	if err != nil {
		return fmt.Errorf("%w reading %s", err, address)
	}
	if !bytes.Equal(got, want) {
		return fmt.Errorf("%w at %s", errWrongBytes, address)
	}
	return nil
}
