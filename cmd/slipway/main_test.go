package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestMain lets scripts run this program as "slipway".
func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"slipway": main}) }
