package origin

import "testing"

// Check lends check to the tests outside the package.
var Check = check

// CheckHasNoStages is for an old node of an earlier release, which tests can't start.
var CheckHasNoStages = checkHasNoStages

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
