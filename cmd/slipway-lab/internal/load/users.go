package load

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

const (
	// regulars is how many returning clients take turns. Each comes back after a
	// few seconds, so its copy of the index is a publish or so old.
	regulars = 128
	// These bound the sessions under way, and so memory: a returning client holds
	// up to 10 MB, and a new one most of the index. One that is due beyond them fails.
	maxReturning = 400
	maxNew       = 48
)

// errNotBegun is the lab's own failure, though it takes slow sessions to cause it.
var errNotBegun = errors.New("not begun")

// A user is one client machine. In a backlog it runs several sessions at once.
type user struct {
	state string

	mu   sync.Mutex
	seen uint64 // the newest version that it was given
}

// see notes a version, and returns the newest that the user has been given.
func (u *user) see(version uint64) uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.seen = max(u.seen, version)
	return u.seen
}

// users says who runs each session. A returning client is never replaced by a new
// one for being busy: that costs a hundred times the bytes, so any backlog would feed itself.
type users struct {
	dir string

	mu       sync.Mutex
	regulars []*user // whose turn is next comes first
	made     int
	underWay struct{ returning, new int }
}

// visit is a user's session.
type visit struct {
	*user
	returning bool
	beside    int // sessions already under way
}

// admit begins a visit, by a regular if that is wanted and there is one.
func (us *users) admit(returning bool) (visit, error) {
	us.mu.Lock()
	defer us.mu.Unlock()
	v := visit{returning: returning && len(us.regulars) > 0, beside: us.underWay.returning + us.underWay.new}
	switch {
	case v.returning && us.underWay.returning < maxReturning:
		v.user = us.regulars[0]
		us.regulars = append(us.regulars[1:], v.user)
		us.underWay.returning++
	case !v.returning && us.underWay.new < maxNew:
		us.made++
		v.user = &user{state: filepath.Join(us.dir, fmt.Sprint("client-", us.made))}
		us.underWay.new++
	default:
		return v, fmt.Errorf("%w: %d returning and %d new clients' sessions were already under way", errNotBegun, us.underWay.returning, us.underWay.new)
	}
	return v, nil
}

// dismiss ends a visit. A new client that got the index becomes a regular, if there is room.
func (us *users) dismiss(v visit, hasIndex bool) {
	us.mu.Lock()
	stays := v.returning || (hasIndex && len(us.regulars) < regulars)
	if v.returning {
		us.underWay.returning--
	} else if us.underWay.new--; stays {
		us.regulars = append(us.regulars, v.user)
	}
	us.mu.Unlock()
	if !stays {
		os.RemoveAll(v.state)
	}
}
