package state

import (
	"encoding/json"
	"testing"
)

// Release 0.3.0 stops at any format but the first, and passes over unknown fields.
func TestWhatAnOldNodeMustNotPassOverHasTheSecondFormat(t *testing.T) {
	for want, commands := range map[int][]Command{
		firstFormat:  {{Publish: &Publish{}}, {Tick: &Tick{}}, {Revoke: "name"}},
		secondFormat: {{Takedown: &Takedown{}}, {Lift: 1}, {Archive: &Archive{}}, {Upgrade: true}},
	} {
		for _, command := range commands {
			data, err := command.Encode()
			if err != nil {
				t.Fatal(err)
			}
			var got struct{ Format int }
			if err := json.Unmarshal(data, &got); err != nil || got.Format != want {
				t.Errorf("%s should have format %d (%v)", data, want, err)
			}
		}
	}
}
