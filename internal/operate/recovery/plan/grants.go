package plan

import (
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// GrantedMirrors returns the names of the mirrors' keys that the log or an account has, and none knows to have ended.
func (l Log) GrantedMirrors(accounts []Account) map[string]bool {
	grants := slices.Concat(l.Committed.Grants, last(l.Ends).Grants)
	for _, a := range accounts {
		grants = append(grants, a.Grants...)
	}
	ended := map[checkpoint.KeyHash]bool{}
	for _, g := range grants {
		ended[g.Key] = ended[g.Key] || g.State.HasEnded()
	}
	names := map[string]bool{}
	for _, g := range grants {
		if g.Role == string(credential.Mirror) && !ended[g.Key] {
			names[g.Name] = true
		}
	}
	return names
}

// mergeGrants gathers every key that a witness knows. A revocation or an expiry is final, so any believed
// witness's stands. Any other key waits for the admin, unless it is one that [state.SurvivesRecovery].
func (d *decision) mergeGrants() {
	witnesses := d.witnesses()
	// The log goes before the checkpoints that aren't later.
	at := slices.IndexFunc(witnesses, func(w witness) bool { return !w.believed || !w.After(d.log.Position) })
	if at < 0 {
		at = len(witnesses)
	}
	witnesses = slices.Insert(witnesses, at, witness{d.log.Account, true})

	ended, maybeEnded := map[checkpoint.KeyHash]checkpoint.GrantState{}, map[checkpoint.KeyHash]bool{}
	for _, w := range witnesses {
		// A retired key's last word counts, unless a later checkpoint shows what became of the keys.
		final := w.believed || (!d.Stolen && !d.keyIsSound(w.Account) && !slices.ContainsFunc(witnesses, func(later witness) bool {
			return later.believed && later.Seq > 0 && later.After(w.Position)
		}))
		for _, g := range w.Grants {
			maybeEnded[g.Key] = maybeEnded[g.Key] || g.State.HasEnded()
			if final && g.State.Outlasts(ended[g.Key]) {
				ended[g.Key] = g.State
			}
		}
	}
	p := &d.plan
	p.GrantsBehind = d.adopts && !slices.ContainsFunc(d.Accounts, func(a Account) bool { return a.Seq > 0 && a.head() >= p.Content.Version })
	current := d.grantsLookCurrent()
	met, named := map[checkpoint.KeyHash]bool{}, map[string]bool{}
	for _, w := range witnesses {
		resumable := current && !d.isOverruled(w.Account)
		for _, g := range w.Grants {
			if met[g.Key] || g.Role == "" { // the admin's notes have only keys
				continue
			}
			met[g.Key] = true
			switch {
			case ended[g.Key].HasEnded():
				g.State = ended[g.Key]
			case named[g.Name]: // a name's later key has replaced this one
				g.State = checkpoint.Revoked
			case slices.Contains(d.Revoking, g.Key):
				g.State = checkpoint.Suspended
				p.HalfRevoked = append(p.HalfRevoked, g.Name)
			case !w.believed || maybeEnded[g.Key] || g.State != checkpoint.InForce:
				g.State = checkpoint.Suspended
			case !state.SurvivesRecovery(g):
				g.State = checkpoint.Suspended
				if resumable {
					p.Resumable = append(p.Resumable, g.Name)
				}
			}
			if maybeEnded[g.Key] && !g.State.HasEnded() {
				p.MaybeRevoked = append(p.MaybeRevoked, g.Name)
			}
			named[g.Name] = named[g.Name] || !g.State.HasEnded()
			p.Grants = append(p.Grants, g)
		}
	}
	for key, end := range ended {
		if !met[key] && end.HasEnded() { // or a late checkpoint could grant it again
			p.Grants = append(p.Grants, checkpoint.Grant{Key: key, State: end})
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

// isBehind reports whether another account is later, or knows of a takedown or a key's end that this one lacks.
func (a Account) isBehind(other Account) bool {
	states := map[checkpoint.KeyHash]checkpoint.GrantState{}
	for _, g := range a.Grants {
		states[g.Key] = g.State
	}
	return other.After(a.Position) || len(other.orders()) > len(a.orders()) || slices.ContainsFunc(other.Grants, func(g checkpoint.Grant) bool {
		own, known := states[g.Key]
		return known && g.State.Outlasts(own)
	})
}
