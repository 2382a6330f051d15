package config

import "testing"

func TestAVariableFromACRLFFileReadsLikeTheFile(t *testing.T) {
	t.Setenv("SETTINGS", "name = \"x\"\r") // the shell drops the last line feed
	var got struct{ Name string }
	if err := Decode("env:SETTINGS", &got); err != nil || got.Name != "x" {
		t.Errorf("it read %q: %v", got.Name, err)
	}
}
