package lease

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
)

// Each publisher has a quota of the disk, so that one that runs wild holds up only itself.

const (
	// freedWithin is how long the store may take to free what a lease kept.
	freedWithin = time.Minute
	// An upload under smallUpload may go on when the same publisher's large one has been refused.
	smallUpload = 1 << 20
	// quotaMargin is for the calls under way, and the store's reserve, which grows in steps.
	quotaMargin = 256 << 20
)

// UploadName names the job that uploads a request's objects.
func UploadName(by credential.Identity, request string) string {
	return url.PathEscape(by.Name) + "/" + request
}

// PublisherOf returns the publisher in an upload's name.
func PublisherOf(upload string) string {
	publisher, _, _ := strings.Cut(upload, "/")
	return publisher
}

// usage is what was uploaded while one lease was open, all of which that lease keeps.
type usage struct {
	bytes    map[string]uint64 // by publisher
	released time.Time         // zero while the lease is open
}

func newUsage() *usage { return &usage{bytes: map[string]uint64{}} }

// Charge counts bytes that have arrived for an upload that is in use.
func (t *Table) Charge(upload string, bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, u := range t.usage {
		if u.released.IsZero() {
			u.bytes[PublisherOf(upload)] += uint64(bytes)
		}
	}
	t.jobs[upload].bytes += uint64(bytes)
}

// Charged returns the size so far of an upload that is in use, and how many of its
// publisher's bytes can't yet have been freed, whether they were published or not.
func (t *Table) Charged(upload string) (own, publisher uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.jobs[upload].bytes, t.held(PublisherOf(upload))
}

// held is the second result of [Table.Charged]. It needs mu.
func (t *Table) held(publisher string) (bytes uint64) {
	for _, u := range t.usage {
		bytes = max(bytes, u.bytes[publisher])
	}
	return bytes
}

// Free returns the disk's free bytes, or 0 if it can't say.
func (t *Table) Free() uint64 {
	free, _ := t.free()
	return free
}

// CheckQuota refuses more of an upload whose publisher has had its share of the disk.
func (t *Table) CheckQuota(upload string) error {
	free, err := t.free()
	if err != nil {
		return fmt.Errorf("measure the disk: %w", err)
	}
	own, publisher := t.Charged(upload)
	if leftForOthers(own, publisher) > free {
		return fail.As(store.ErrFull, "no space left for this publisher: its recent uploads take %v, and the last %v are kept for others",
			units.Bytes(publisher), units.Bytes(free))
	}
	return nil
}

// leftForOthers is how much of the disk must be free for an upload to go on, given
// [Table.Charged]. It grows with what the publisher holds. So a first import can take
// nearly all, yet however many publishers take all that they may, some is left for the next.
func leftForOthers(own, publisher uint64) uint64 {
	left := publisher/16 + min(publisher, quotaMargin)
	if own < smallUpload {
		return left / 2
	}
	return left
}

// expireUsage stops counting what released leases kept, once the store has had time to free it. It needs mu.
func (t *Table) expireUsage(needed map[string]bool, now time.Time) {
	for lease, u := range t.usage {
		switch {
		case needed[lease]:
		case u.released.IsZero():
			u.released = now
		case now.Sub(u.released) > freedWithin:
			delete(t.usage, lease)
		}
	}
}

// usageKey is the store's key for the bytes that the open leases keep, by publisher.
const usageKey = "leases/usage"

// SaveUsage stores what the publishers hold, so that a restart gives none a new share.
// It leaves out those that hold little, and so seldom has anything to write.
func (t *Table) SaveUsage() error {
	t.saving.Lock()
	defer t.saving.Unlock()
	large := map[string]uint64{}
	t.mu.Lock()
	for _, u := range t.usage {
		for publisher, bytes := range u.bytes {
			if u.released.IsZero() && bytes >= smallUpload {
				large[publisher] = max(large[publisher], bytes)
			}
		}
	}
	t.mu.Unlock()
	if maps.Equal(large, t.saved) {
		return nil
	}
	data, err := json.Marshal(large)
	if err == nil {
		err = t.store.SetMeta(usageKey, data)
	}
	if err == nil {
		t.saved = large
	}
	return err
}

// loadUsage undoes SaveUsage.
func (t *Table) loadUsage() error {
	data, err := t.store.Meta(usageKey)
	if err != nil {
		return err
	}
	if data == nil {
		return nil
	}
	return json.Unmarshal(data, &t.saved)
}
