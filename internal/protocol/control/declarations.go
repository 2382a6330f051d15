package control

// The acts that declare an intent.
const (
	OpenedAStage  Action = "open-stage"
	MadeImmutable Action = "immutable"
)
