// Package dnf holds the plugin for dnf 4, which loads only Python.
package dnf

import _ "embed"

// Plugin is the text of slipway.py.
//
//go:embed slipway.py
var Plugin string
