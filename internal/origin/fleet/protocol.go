package fleet

import (
	"cmp"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

const (
	// Protocol numbers what the origin may expect of a mirror. A release raises it when a later one will rely on something new.
	Protocol = 2
	// minProtocol is the lowest that may check in. Any mirror in the register can be taken to do all that it implies.
	minProtocol = 1
	// minRelease is the first that has it.
	minRelease = "0.7.0"
)

// protocol is 1 for release 0.7, which gave no number.
func (r Report) protocol() int {
	if r.Protocol == 0 && strings.HasPrefix(r.Release, "0.7.") {
		return 1
	}
	return r.Protocol
}

// Admit refuses a mirror whose protocol is too old, and takes it off the list. It can still copy, as anyone may.
func (r *Register) Admit(name string, report Report) error {
	tooOld := report.protocol() < minProtocol
	if tooOld {
		r.Forget(name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !tooOld {
		delete(r.tooOld, name)
		return nil
	}
	r.tooOld[name] = true
	return fail.As(fail.ErrUsage, "mirror %q runs release %.20s, and the origin takes check-ins only from %s on: upgrade slipway there to be listed again",
		name, cmp.Or(report.Release, "0.3.0 or earlier"), minRelease)
}
