package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A Report says what a recovery kept and lost.
type Report struct {
	Version uint64 `json:"version"` // the new head; 0 after a dry run
	From    uint64 `json:"from"`    // the version whose content it has
	// Seen is the newest version that anybody knew. Those above From are left out.
	Seen uint64 `json:"seen"`
	// Adopted counts the versions that no log had, and that servers or a backup supplied.
	Adopted int `json:"adopted"`
	// Damaged says that the new head has files of which nobody had a sound copy.
	Damaged bool `json:"damaged,omitempty"`
	// LostFiles are left out of the new head, since nobody had them. A path that ends in a slash is a folder that has lost entries.
	LostFiles []control.Path `json:"lost_files,omitempty"`
	// Unreadable are versions before From that could not be kept.
	Unreadable []uint64 `json:"unreadable,omitempty"`
	// Renumbered, unless 0, is the first of the versions up to From that nothing showed
	// to be committed. Their changes are kept, but not their numbers.
	Renumbered uint64 `json:"renumbered,omitempty"`
	// Unproven describes the versions after From that may have been acknowledged or refused. The first export has their changes.
	Unproven []string `json:"unproven,omitempty"`
	// Forked, unless 0, is the first number known to have two different contents.
	Forked uint64 `json:"forked,omitempty"`
	// Parted, unless 0, is an earlier one at which the two histories may have parted.
	Parted uint64 `json:"parted,omitempty"`
	// Exports are the tars with the changes of the histories that were dropped.
	Exports []string `json:"exports,omitempty"`
	// InexactExports are those of them that were compared with another version than the last that both histories had.
	InexactExports []string `json:"inexact_exports,omitempty"`
	// OtherRecords are the files with the audit logs of other histories.
	OtherRecords []string `json:"other_records,omitempty"`
	// EarlierExports are the tars that another run has left in the data folder.
	EarlierExports []string `json:"earlier_exports,omitempty"`
	// IDsUnknown counts the versions whose --id, if they had one, would land again.
	IDsUnknown uint64 `json:"ids_unknown,omitempty"`
	// IDsGuarded says that some of them are recent, so that the origin refuses unknown ids for a week.
	IDsGuarded bool `json:"ids_guarded,omitempty"`
	// Behind names what mirrors never have, if the origin went on after the last log or backup. Lost is what nobody had whole.
	Behind []string `json:"behind,omitempty"`
	Lost   []string `json:"lost,omitempty"`

	// Stages are kept. LostStages were spreading, at revisions that no log or backup has.
	Stages     []string `json:"stages,omitempty"`
	LostStages []string `json:"lost_stages,omitempty"`
	// LostRevisions counts the revisions that are known to be lost, of any stage.
	LostRevisions uint64 `json:"lost_revisions,omitempty"`
	// PartialStages may lack their first revisions, which landed in a version that was given up.
	PartialStages []string `json:"partial_stages,omitempty"`
	// RenamedStages are the names of the kept stages whose own were taken.
	RenamedStages []string `json:"renamed_stages,omitempty"`
	// LostTags have been deleted, since their versions could not be kept. The names stay taken.
	LostTags []string `json:"lost_tags,omitempty"`
	// DisputedTags are in force, though a stolen or retired key has deleted them.
	DisputedTags []string `json:"disputed_tags,omitempty"`
	// EarlierLosses are the lines that an interrupted run on this folder would have printed of its losses.
	EarlierLosses []string `json:"earlier_losses,omitempty"`

	// Takedowns are the orders that the log lacked.
	Takedowns []trust.Order `json:"takedowns,omitempty"`
	// These count the keys in each state.
	InForce   int `json:"in_force"`
	Suspended int `json:"suspended"`
	Revoked   int `json:"revoked"`
	// ByName counts the suspended keys that "grant resume --all" leaves out.
	ByName int `json:"by_name"`
	// MaybeRevoked are suspended keys that a doubted checkpoint calls revoked.
	MaybeRevoked []string `json:"maybe_revoked,omitempty"`
	// HalfRevoked are suspended too. The admin asked for their revocation, and got no answer.
	HalfRevoked []string `json:"half_revoked,omitempty"`
	// KeysBehind says that the newest versions came with no checkpoint, so keys from that time are unknown.
	KeysBehind bool `json:"keys_behind,omitempty"`

	Answered int `json:"answered"` // how many servers were heard
	// Compared and Unheard are the other origin nodes, by whether they gave a log.
	Compared []string `json:"compared,omitempty"`
	Unheard  []string `json:"unheard,omitempty"`
	// Untold are those that didn't confirm the news of the recovery, and so may go on working.
	Untold []string `json:"untold,omitempty"`
	// MirrorsKnow are the addresses at which mirrors look for the origin, unless this node's is among them.
	MirrorsKnow []string `json:"mirrors_know,omitempty"`
}

func (r *run) describe(p plan.Plan, lostFiles []string, head uint64) Report {
	report := Report{
		Version: head, From: p.Content.Version, Seen: p.Seen, Unreadable: p.Unreadable, Renumbered: p.Renumbered,
		Damaged: p.Damaged, Forked: p.Forked, IDsUnknown: p.IDsUnknown, IDsGuarded: p.Checkpoint.LostIDs, Takedowns: p.FoundOrders, MirrorsKnow: r.servers.otherAddresses(),
	}
	if p.Withdrawn < p.Forked {
		report.Parted = p.Withdrawn
	}
	for _, root := range p.Adopted {
		if !slices.Contains(p.Unreadable, root.Version) {
			report.Adopted++
		}
	}
	for _, root := range p.Unproven {
		report.Unproven = append(report.Unproven, fmt.Sprintf("version %d by %q", root.Version, root.Publisher))
	}
	for _, export := range p.Exports {
		report.Exports = append(report.Exports, r.exportFile(export))
		if !export.Exact {
			report.InexactExports = append(report.InexactExports, r.exportFile(export))
		}
	}
	for _, other := range p.OtherRecords {
		report.OtherRecords = append(report.OtherRecords, r.recordFile(other))
	}
	report.EarlierExports = slices.DeleteFunc(r.exportFiles(), func(file string) bool { return slices.Contains(report.Exports, file) })
	for _, path := range lostFiles {
		report.LostFiles = append(report.LostFiles, control.Path(path))
	}
	if p.UnmirroredBehind {
		report.Behind = slices.Sorted(maps.Values(state.UnmirroredKinds))
	}
	report.Lost, report.LostRevisions = p.Lost, p.LostRevisions
	for _, stage := range p.Unmirrored.Stages.Open {
		report.Stages = append(report.Stages, fmt.Sprint(stage.Name, "@", stage.Last))
	}
	for _, stage := range p.LostStages {
		report.LostStages = append(report.LostStages, fmt.Sprint(stage.Name, "@", stage.Revision))
	}
	report.RenamedStages, report.PartialStages = p.RenamedStages, p.PartialStages
	report.DisputedTags = p.DisputedTags
	for _, tag := range p.LostTags {
		report.LostTags = append(report.LostTags, tag.Name)
	}
	keys := map[checkpoint.GrantState]int{}
	for _, g := range p.Grants {
		keys[g.State]++
	}
	report.InForce, report.Suspended, report.Revoked = keys[checkpoint.InForce], keys[checkpoint.Suspended], keys[checkpoint.Revoked]+keys[checkpoint.Expired]
	report.ByName = report.Suspended - len(p.Resumable)
	report.KeysBehind, report.MaybeRevoked, report.HalfRevoked = p.GrantsBehind, p.MaybeRevoked, p.HalfRevoked

	for _, server := range r.servers.all() {
		if server.answered() {
			report.Answered++
		}
		another := server.address != "" && server.address != r.node.Address()
		if another && server.untold {
			report.Untold = append(report.Untold, server.address)
		}
		switch {
		case server.log != nil:
			report.Compared = append(report.Compared, server.address)
		case another:
			report.Unheard = append(report.Unheard, server.address)
		}
	}
	return report
}

// lines is a text that grows by sentences.
type lines []string

func (l *lines) addIf(applies bool, format string, args ...any) {
	if applies {
		*l = append(*l, fmt.Sprintf(format, args...))
	}
}

// Text returns the report for a person, ending with what to do next.
func (r Report) Text() string {
	var text lines
	dryRun := r.Version == 0
	text.addIf(dryRun, "This was a dry run. A recovery would keep the content of version %d, and say:", r.From)
	text.addIf(!dryRun, "Version %d holds the content of version %d.", r.Version, r.From)
	text.addIf(len(r.Compared) > 0, "This node's log was compared with that of %s.", strings.Join(r.Compared, " and "))
	text.addIf(len(r.Unheard) > 0, "No log came from %s.", strings.Join(r.Unheard, " or "))
	text.addIf(r.Adopted > 0, "Number of versions taken from backups or other servers: %d.", r.Adopted)
	for _, order := range r.Takedowns {
		text.addIf(!order.Lifted, "Takedown %d, of SHA-256 %s, was not in the log, and stands: %q.", order.ID, order.File, order.Reason)
		text.addIf(order.Lifted, "Takedown %d, of SHA-256 %s, was not in the log, and was lifted: %q.", order.ID, order.File, order.Reason)
	}
	text.addIf(r.InForce+r.Suspended+r.Revoked > 0, "Keys: %d in force, %d suspended, %d revoked.", r.InForce, r.Suspended, r.Revoked)
	text.addIf(len(r.Stages) > 0, "Stages kept: %s.", strings.Join(r.Stages, ", "))
	text.addIf(len(r.RenamedStages) > 0, "These have the revisions that only another log or backup had, under a name that is in use: %s.", strings.Join(r.RenamedStages, ", "))
	r.addLosses(&text)
	text.addIf(len(r.EarlierLosses) > 0, "An earlier run was interrupted before it could say:\n  %s", strings.Join(r.EarlierLosses, "\n  "))
	text.addIf(len(r.MirrorsKnow) > 0, "No mirror knows this node's address: add a member at one of %s, or give each mirror the new repo.toml.", strings.Join(r.MirrorsKnow, ", "))
	if dryRun {
		return strings.Join(append(text, "Nothing was signed, and the node's log and config are as they were."), "\n")
	}
	text.addIf(len(r.Untold) > 0, "The news of this recovery didn't reach %s. Until such a node hears, it may acknowledge publishes. Once this node reaches it, those come back as a suspended stage.", strings.Join(r.Untold, " or "))
	text = append(text, `Start this node, and add members with "slipway member add".`)
	text.addIf(r.Suspended > r.ByName, `Then let publishers in again with "slipway grant resume --all".`)
	text.addIf(r.ByName > 0, `A revocation may have been missed. Check the suspended keys in "slipway grants", and resume each by name.`)
	text.addIf(len(r.MaybeRevoked) > 0, "A doubted checkpoint says that these keys were revoked: %q. If one was, or was replaced, revoke it again and don't resume it.", r.MaybeRevoked)
	text.addIf(len(r.HalfRevoked) > 0, "The admin began to revoke these keys, and got no answer: %q. Revoke each again, or resume it by name.", r.HalfRevoked)
	text.addIf(len(r.Stages) > 0, `No stage spreads or lands until you have checked it with "slipway stage show", and run "slipway stage resume".`)
	return strings.Join(text, "\n")
}

func (r Report) addLosses(text *lines) {
	text.addIf(r.Damaged, `Some of its files are damaged. Publish those that "slipway verify" finds again: until then no new member can catch up.`)
	text.addIf(len(r.LostFiles) > 0, "Nobody had a sound copy of these, so the new head lacks them until you publish them again:")
	for _, path := range r.LostFiles {
		text.addIf(true, "  %q", string(path))
	}
	text.addIf(len(r.Unreadable) > 0, "These earlier versions could not be kept, so they have expired: %v.", r.Unreadable)
	text.addIf(len(r.LostTags) > 0, "These tags could not be kept, and their names can't be used again: %s.", strings.Join(r.LostTags, ", "))
	text.addIf(len(r.DisputedTags) > 0, "These tags are in force again, since a thief may have deleted them; if you did, run \"slipway tag --delete NAME\": %s.", strings.Join(r.DisputedTags, ", "))
	text.addIf(r.Renumbered > 0, "Nothing showed that the versions from %d on were committed: their changes are kept, but their numbers have expired.", r.Renumbered)
	text.addIf(len(r.Unproven) > 0, "Nothing showed that these were committed, and the lost nodes may have refused them, so the new head lacks them: %s. Ask their publishers.", strings.Join(r.Unproven, ", "))
	text.addIf(r.Forked > 0, "Version %d was published twice, with different contents. The new head has one history, and the numbers of both are withdrawn.", r.Forked)
	text.addIf(r.Parted > 0, "The two may have parted as early as version %d, so the numbers are withdrawn from there on.", r.Parted)
	for _, file := range r.Exports {
		inexact := slices.Contains(r.InexactExports, file)
		text.addIf(inexact, "Nobody had the last version that both histories shared. So %s has files of the dropped history that may only be older than the head's, "+
			"and %[1]s%s lists paths that it may never have had. Compare them with the head, publish only what you want, and delete both.", file, absentSuffix)
		text.addIf(!inexact, "The changes of a history that was dropped are in %s, and its deletions in %[1]s%s. Publish what you want of them, and delete both.", file, deletedSuffix)
	}
	text.addIf(len(r.OtherRecords) > 0, "The audit log follows one history. That of the other is in %s.", strings.Join(r.OtherRecords, " and "))
	text.addIf(len(r.EarlierExports) > 0, "An earlier run saved the files of a dropped history in %s.", strings.Join(r.EarlierExports, " and "))
	text.addIf(r.Seen > r.From, "The versions up to %d were given up: publish the changes since %d again, if they are wanted.", r.Seen, r.From)
	text.addIf(r.Seen <= r.From && r.Answered == 0, "No other server answered, so it is not known whether later versions were lost.")
	text.addIf(r.Seen > r.From || r.Answered == 0 || r.Forked > 0, "Sign and publish each apt suite's Release again. Until then a machine that holds a lost one can't update, and under trusted=yes apt doesn't say so.")
	text.addIf(r.IDsUnknown > 0, "Versions whose --id no checkpoint gave: %d. Don't run their jobs again, or they may land twice.", r.IDsUnknown)
	text.addIf(r.IDsGuarded, "So for a week a publish with an unknown --id is refused if it would change anything.")
	text.addIf(r.IDsGuarded && r.Version > 0, "End each new job's id in @%d.", r.Version)
	text.addIf(r.KeysBehind, `No checkpoint came with version %d, as from a mirror on 0.5.0. Publishers and mirrors that "slipway grants" doesn't list need new keys.`, r.From)
	text.addIf(len(r.Behind) > 0, "Mirrors never have %s, so only as much is kept as a log or a backup had.", strings.Join(r.Behind, " or "))
	text.addIf(r.LostRevisions > 0, "Staged revisions that are lost, spreading or not: at least %d. Have their builders stage them again.", r.LostRevisions)
	text.addIf(len(r.LostStages) > 0, "No log or backup has these stages as they last were, so stage their changes again: %s. Any that was not spreading is unknown.", strings.Join(r.LostStages, ", "))
	text.addIf(len(r.PartialStages) > 0, "The first revisions of these stages may have been given up with their landing, so stage those changes again: %s.", strings.Join(r.PartialStages, ", "))
	text.addIf(len(r.Lost) > 0, "Nobody had all of %s, which was given up.", strings.Join(r.Lost, " or "))
}
