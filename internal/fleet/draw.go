package fleet

import "github.com/harborline/slipway/internal/trust"

// Draw is [trust.Draw].
var Draw = trust.Draw
