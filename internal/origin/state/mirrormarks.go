package state

import (
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// cacheRole stands in a checkpoint for a mirror's key that a cache uses.
const cacheRole = "cache"

// roleOf returns the role that a checkpoint's key was granted.
func roleOf(g checkpoint.Grant) credential.Role {
	if g.Role == cacheRole {
		return credential.Mirror
	}
	return credential.Role(g.Role)
}

// markCache notes whether a mirror's key is being used for a cache. The checkpoint says so too, so that a recovery doesn't look for versions there.
func (s *State) markCache(by credential.Identity, cache bool) error {
	if err := s.RequireVersion8(); err != nil {
		return err
	}
	if _, err := s.Authorize(by, control.MayCheckIn); err != nil {
		return err
	}
	g, known := s.grantOf(by)
	if !known {
		return fail.As(fail.ErrUsage, `a cache needs a key from "slipway grant mirror"`)
	}
	if g.Cache != cache {
		g.Cache = cache
		s.put(g)
	}
	return nil
}

// setListing unlists or relists some mirrors and caches: all of them, or none.
func (s *State) setListing(by credential.Identity, listing control.Listing) error {
	if err := s.RequireVersion8(); err != nil {
		return err
	}
	if _, err := s.Authorize(by, control.MayGrantMirrors); err != nil {
		return err
	}
	byName := map[string]grant{}
	for _, g := range s.Grants {
		if g.Role == credential.Mirror && g.inForce() {
			byName[g.Name] = g
		}
	}
	for _, name := range listing.Names {
		if _, known := byName[name]; !known {
			return fail.As(fail.ErrNotFound, `no mirror or cache named %.70q has a key in force: "slipway grants" lists them`, name)
		}
	}
	for _, name := range listing.Names {
		g := byName[name]
		g.Unlisted = listing.Unlisted
		s.Grants[g.Key] = g // the checkpoint doesn't have this
	}
	return nil
}

// listingActs returns the entries for the record that a listing will make, if it succeeds.
func (s *State) listingActs(c Command) (acts []control.Act) {
	if c.Listing == nil {
		return nil
	}
	action := control.Relisted
	if c.Listing.Unlisted {
		action = control.Unlisted
	}
	unlisted := s.UnlistedMirrors()
	for _, name := range slices.Compact(slices.Sorted(slices.Values(c.Listing.Names))) {
		if unlisted[name] != c.Listing.Unlisted {
			acts = append(acts, control.Act{Time: c.Time, By: c.By.Name, Action: action, Subject: name})
		}
	}
	return acts
}

// UnlistedMirrors returns the names of the mirrors and caches that the admin has unlisted.
func (t *grantTable) UnlistedMirrors() map[string]bool {
	return t.namesWhere(func(g grant) bool { return g.Unlisted })
}

// unlistedKeys returns [Unmirrored.Unlisted].
func (t *grantTable) unlistedKeys() (hashes []string) {
	add := func(g control.Grant) {
		if g.Unlisted {
			hashes = append(hashes, checkpoint.HashKey(g.Key).String())
		}
	}
	for _, g := range t.Grants {
		add(g.Grant)
	}
	for _, g := range t.Suspended {
		add(g)
	}
	slices.Sort(hashes)
	return hashes
}

// restoreUnlisted unlists those keys, and no others.
func (t *grantTable) restoreUnlisted(hashes []string) {
	named := func(key string) bool { return slices.Contains(hashes, checkpoint.HashKey(key).String()) }
	for key, g := range t.Grants {
		g.Unlisted = g.Role == credential.Mirror && named(key)
		t.Grants[key] = g
	}
	for i, g := range t.Suspended {
		t.Suspended[i].Unlisted = g.Role == credential.Mirror && named(g.Key)
	}
}

// Caches returns the names of the mirrors' keys that caches use.
func (t *grantTable) Caches() map[string]bool {
	return t.namesWhere(func(g grant) bool { return g.Cache })
}

func (t *grantTable) namesWhere(holds func(grant) bool) map[string]bool {
	names := map[string]bool{}
	for _, g := range t.Grants {
		if holds(g) && g.Role == credential.Mirror && g.inForce() {
			names[g.Name] = true
		}
	}
	return names
}
