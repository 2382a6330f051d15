package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A publisher may grant a job a key that is no wider than its own, and ends no later. The job's certificate names
// its maker's key, and so does each revision that it stages. Whatever stops the maker therefore stops the job,
// with no change to the job's grant. A recovery ends every job's key, so the checkpoint needs only the revoked ones.

const (
	// roomForJobs bounds the bytes of one publisher's job keys that are in force: about 100,000 ordinary ones.
	roomForJobs = 40 << 20
	// jobKeySize is about what one takes in a snapshot, besides its prefixes.
	jobKeySize = 400
)

func (g grant) isInCheckpoint() bool { return g.Maker == "" || g.Revoked }

// isLive reports whether a key is in force, and its maker's too.
func (t *grantTable) isLive(g grant) bool {
	if !g.inForce() || g.Maker == "" {
		return g.inForce()
	}
	maker, known := t.findGrant(g.Maker)
	return known && maker.inForce()
}

// grantJob grants a key for a publisher. What the request leaves open is as in the publisher's own grant.
func (t *grantTable) grantJob(by credential.Identity, g control.Grant, now time.Time) error {
	maker, err := t.Authorize(by, control.MayGrant)
	if err := cmp.Or(err, CheckGrant(g)); err != nil {
		return err
	}
	_, suspended := t.findSuspended(g.Key)
	_, malformed := object.ParseID(g.Key)
	switch {
	case by.Maker != "":
		return fail.As(control.ErrDenied, "the key of %q is a job's, and may not grant keys", by.Name)
	case g.Role != credential.Publisher || credential.MakerName(g.Name) != by.Name || suspended || malformed != nil:
		return fail.As(control.ErrDenied, "publisher %q may grant only new publishers' keys, under its own name", by.Name)
	}
	if _, repeated := t.findGrant(g.Key); repeated {
		return nil
	}
	g.Maker, g.Expires, g.AddOnly = by.Key, now.Add(g.Lifetime()), g.AddOnly || maker.AddOnly
	if len(g.Prefixes) == 0 {
		g.Prefixes = maker.Prefixes
	}
	if err := cmp.Or(checkWithin(maker, g), t.checkRoomForJob(g)); err != nil {
		return err
	}
	g.Cache, g.Unlisted = false, false
	t.put(grant{Grant: g})
	t.startCountdown(g, now)
	return nil
}

func checkWithin(maker, job control.Grant) error {
	if job.TTL == 0 {
		return fail.As(fail.ErrUsage, "a key that a publisher grants must expire: give --ttl")
	}
	if maker.TTL != 0 && job.Expires.After(maker.Expires) {
		return fail.As(control.ErrDenied, "the key of %q ends at %s, and can't grant one that lasts longer: give a shorter --ttl",
			maker.Name, maker.Expires.UTC().Format(time.RFC3339))
	}
	for _, prefix := range job.Prefixes {
		covers := func(own control.Path) bool { return manifest.Within(string(prefix), string(own)) }
		if len(maker.Prefixes) > 0 && !slices.ContainsFunc(maker.Prefixes, covers) {
			return fail.As(control.ErrDenied, "publisher %q may not grant %q: it is held to %q", maker.Name, prefix, maker.Prefixes)
		}
	}
	return nil
}

// checkRoomForJob refuses a name that is taken, and a key too many. Ids go by name, so a job can't have one that the admin gave out.
func (t *grantTable) checkRoomForJob(job control.Grant) error {
	taken := fail.As(fail.ErrConflict, "%q has a key in force, or had one from the admin: choose another name", job.Name)
	if slices.ContainsFunc(t.Suspended, func(other control.Grant) bool { return other.Name == job.Name }) {
		return taken
	}
	used := sizeOf(job)
	for _, other := range t.Grants {
		if other.Name == job.Name && (other.Maker == "" || t.isLive(other)) {
			return taken
		}
		if other.inForce() && other.Maker == job.Maker {
			used += sizeOf(other.Grant)
		}
	}
	if used > roomForJobs {
		return fail.As(fail.ErrUsage, "publisher %q has too many keys for jobs in force: wait for some to expire, and give a shorter --ttl", credential.MakerName(job.Name))
	}
	return nil
}

func sizeOf(g control.Grant) int {
	size := jobKeySize
	for _, prefix := range g.Prefixes {
		size += len(prefix) + 16
	}
	return size
}

// endJobKeys is part of a recovery, which may have missed their revocation. It gives an ended grant
// also to each job that is known only from a stage, so that "revoke" can block its changes.
func (s *State) endJobKeys() {
	jobs := map[string]control.Grant{}
	for _, stage := range s.Staged.Open {
		for _, r := range stage.Revisions {
			for _, by := range r.keys() {
				if by.Maker != "" {
					jobs[by.Key] = control.Grant{Name: by.Name, Role: by.Role, Key: by.Key, Maker: by.Maker}
				}
			}
		}
	}
	for _, g := range s.Grants {
		if g.Maker != "" {
			jobs[g.Key] = g.Grant
		}
	}
	for _, key := range slices.Sorted(maps.Keys(jobs)) {
		ended := grant{Grant: jobs[key], Expired: true}
		ended.TTL = 0
		for _, known := range s.findHashed(checkpoint.HashKey(key)) { // the admin's notes have no name
			ended.Revoked = ended.Revoked || known.Revoked
			if known.Revoked {
				ended.TTL, ended.Expires = known.TTL, known.Expires
			}
			s.remove(known.Key)
		}
		s.put(ended)
	}
}
