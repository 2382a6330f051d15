package control

// The acts that declare an intent.
const (
	OpenedAStage  Action = "open-stage"
	ClosedAStage  Action = "close-stage"
	MadeImmutable Action = "immutable"
)
