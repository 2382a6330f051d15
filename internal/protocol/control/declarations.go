package control

// The acts that declare an intent.
const (
	OpenedAStage  Action = "open-stage"
	ClosedAStage  Action = "close-stage"
	MadeImmutable Action = "immutable"
)

// DeclareImmutable adds patterns of the paths that never get other bytes. It is safe to repeat.
const DeclareImmutable Call[[]string, None] = "/v1/immutable"
