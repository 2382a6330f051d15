# `sync_hours` fall back to UTC in silence

State: fixed

**Found by** a model that ran typed and saved variants of the settings, on 0.8.0.

**How it showed.** With `TZ=JST-9`, or a misspelt zone, a mirror rested inside its hours.

**Cause.** Go takes UTC for a `TZ` that names no zone.

**Fix.** With `sync_hours` that is refused, and `paused` names the zone.

**Test.** `TestHoursNeedAZoneThatCanBeRead` in `internal/serve/quota`.
