package trust

import (
	"errors"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

// A CacheList names the caches to which a redirector may send readers. It is a note of its own,
// so that nothing which reads a [MirrorList] can take a cache for a server that holds whole versions.
type CacheList struct {
	Repository string
	// Time is that of the mirror list with which it was signed.
	Time   time.Time
	Caches []Cache
}

// Cache is one entry of a [CacheList].
type Cache struct {
	Name string
	URL  string
	// Uplink is its share of the readers, as a [Mirror]'s is.
	Uplink units.Rate
	// Size is the disk that it says that it has.
	Size units.Bytes
}

// Validate reports why the list could not be signed.
func (l CacheList) Validate() error {
	for _, c := range l.Caches {
		if err := errors.Join(checkLength("a cache's name", c.Name, MaxName), CheckURL(c.URL)); err != nil {
			return err
		}
	}
	return checkLength("the repository's name", l.Repository, MaxName)
}

func (*CacheList) kind() kind { return kind{"caches", MaxMirrorsNote} }

func (l *CacheList) fields(c *codec) {
	c.line("repository", &l.Repository)
	c.line("time", &l.Time)
	lines(c, "cache", &l.Caches, func(e *Cache) []any {
		return []any{&e.Name, &e.URL, (*uint64)(&e.Uplink), (*uint64)(&e.Size)}
	})
}

// SignCaches signs a cache list. Only the current online key's signature counts.
func (s Signer) SignCaches(l CacheList) ([]byte, error) { return s.sign(&l) }

// OpenCaches verifies a cache list under the current key.
func (c *Chain) OpenCaches(signed []byte) (CacheList, error) {
	var l CacheList
	if _, err := c.openOnline(signed, &l, &l.Repository, c.isCurrent); err != nil {
		return CacheList{}, err
	}
	return l, nil
}
