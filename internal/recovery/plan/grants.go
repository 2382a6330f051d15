package plan

import (
	"slices"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/credential"
)

// mergeGrants gathers every key that a witness knows. A revocation is final, so any believed witness's stands.
// A mirror's key stays in force, since a mirror can give only what verifies. A publisher's waits for the admin.
func (d *decision) mergeGrants() {
	witnesses := d.witnesses()
	// The log goes before the checkpoints that aren't later.
	at := slices.IndexFunc(witnesses, func(w witness) bool { return !w.believed || !w.After(d.log.Position) })
	if at < 0 {
		at = len(witnesses)
	}
	witnesses = slices.Insert(witnesses, at, witness{d.log.Account, true})

	revoked, maybeRevoked := map[checkpoint.KeyHash]bool{}, map[checkpoint.KeyHash]bool{}
	for _, w := range witnesses {
		for _, g := range w.Grants {
			if g.State == checkpoint.Revoked {
				revoked[g.Key] = revoked[g.Key] || w.believed
				maybeRevoked[g.Key] = true
			}
		}
	}
	p := &d.plan
	p.GrantsBehind = d.adopts && !slices.ContainsFunc(d.Accounts, func(a Account) bool { return a.Seq > 0 && a.head() >= p.Content.Version })
	current := d.grantsLookCurrent()
	met, named := map[checkpoint.KeyHash]bool{}, map[string]bool{}
	for _, w := range witnesses {
		for _, g := range w.Grants {
			if met[g.Key] || g.Role == "" { // the admin's notes have only keys
				continue
			}
			met[g.Key] = true
			switch {
			case revoked[g.Key] || named[g.Name]: // a name's later key has replaced this one
				g.State = checkpoint.Revoked
			case !w.believed || maybeRevoked[g.Key] || g.State != checkpoint.InForce:
				g.State = checkpoint.Suspended
			case g.Role != string(credential.Mirror):
				g.State = checkpoint.Suspended
				if current {
					p.Resumable = append(p.Resumable, g.Name)
				}
			}
			named[g.Name] = named[g.Name] || g.State != checkpoint.Revoked
			p.Grants = append(p.Grants, g)
		}
	}
	checkpoint.SortGrants(p.Grants)
}

// grantsLookCurrent reports whether nothing points to a revocation that was missed: every
// mirror was heard, and one has a checkpoint that is as late as all that anybody knows.
func (d *decision) grantsLookCurrent() bool {
	unheard := func(s Server) bool { return !s.Origin && s.Err != nil }
	if d.plan.Forked > 0 || d.StateErr != nil || d.askAboutHalt() != nil || slices.ContainsFunc(d.Servers, unheard) {
		return false
	}
	all := append(slices.Clip(d.Accounts), d.log.Account)
	return slices.ContainsFunc(d.Accounts, func(a Account) bool {
		return a.OnMirror && a.Seq > 0 && d.keyIsSound(a) && a.head() >= d.plan.Seen && !slices.ContainsFunc(all, a.isBehind)
	})
}

// isBehind reports whether another account is later, or knows of a takedown or revocation that this one lacks.
func (a Account) isBehind(other Account) bool {
	unrevoked := map[checkpoint.KeyHash]bool{}
	for _, g := range a.Grants {
		unrevoked[g.Key] = g.State != checkpoint.Revoked
	}
	return other.After(a.Position) || len(other.orders()) > len(a.orders()) ||
		slices.ContainsFunc(other.Grants, func(g checkpoint.Grant) bool { return g.State == checkpoint.Revoked && unrevoked[g.Key] })
}
