package standing

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// with returns a Standing in which only these reasons hold.
func with(holding ...Reason) *Standing {
	var s Standing
	for reason := range numReasons {
		s[reason] = func() error {
			if slices.Contains(holding, reason) {
				return fmt.Errorf("reason %d", reason)
			}
			return nil
		}
	}
	return &s
}

func TestWhatEachReasonAllows(t *testing.T) {
	allowed := [numReasons]string{
		//            Vote Lead Publish TakeDown Rotate ConfirmHead Announce Versions Objects
		Fenced:      "no   no   no      no       no     no          yes      no       no",
		Removed:     "yes  no   no      no       no     no          yes      no       no",
		Forked:      "yes  no   no      no       no     no          no       no       no",
		Unproven:    "yes  no   no      no       no     no          yes      no       yes",
		LacksKeys:   "yes  yes  no      yes      no     no          yes      yes      yes",
		Halted:      "yes  yes  no      yes      no     no          yes      yes      yes",
		LacksOrders: "yes  yes  no      no       yes    yes         yes      yes      yes",
		ExposesFile: "yes  yes  no      no       yes    yes         yes      no       no",
		JustStarted: "yes  yes  yes     yes      yes    yes         yes      no       no",
		Unwitnessed: "yes  yes  yes     yes      no     yes         yes      yes      yes",
		CutOff:      "yes  yes  no      yes      no     yes         yes      yes      yes",
	}
	for reason := range numReasons {
		row := strings.Fields(allowed[reason])
		if len(row) != int(numActions) {
			t.Fatalf("reason %d needs a cell for each action", reason)
		}
		for action := range numActions {
			if err := with(reason).Check(action); (err == nil) != (row[action] == "yes") {
				t.Errorf("reason %d, action %d: got %v, want %s", reason, action, err, row[action])
			}
		}
	}
}

// These must hold of any row that is added.
func TestNoReasonLeavesAnotherWayToTheSameThing(t *testing.T) {
	needs := map[Action][]Action{
		Lead: {Vote}, Publish: {Lead}, TakeDown: {Lead}, Rotate: {Lead},
		ServeVersions: {ServeObjects}, ServeObjects: {Announce},
	}
	for reason := range numReasons {
		s := with(reason)
		for action, others := range needs {
			for _, other := range others {
				if s.Check(action) == nil && s.Check(other) != nil {
					t.Errorf("reason %d allows action %d, but not %d", reason, action, other)
				}
			}
		}
	}
}

func TestTheFirstReasonThatBearsOnTheActionIsReported(t *testing.T) {
	s := with(Halted, ExposesFile, JustStarted)
	if got, want := fmt.Sprint(s.Check(ServeVersions)), fmt.Sprint("reason ", int(ExposesFile)); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
