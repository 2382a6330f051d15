# A mirror whose only mount is its data. In this folder:
#
#   REPO_TOML=$(cat repo.toml) MIRROR_KEY=$(cat mirror.key) docker compose up -d
#
# For a cache, add `command: cache` and SLIPWAY_SIZE.
services:
  mirror:
    build:
      context: ..
      dockerfile: packaging/Containerfile
    restart: unless-stopped
    read_only: true
    cap_drop: [ALL]
    ports: ["8080:8080"]
    volumes: ["data:/data"]
    environment:
      REPO_TOML: ${REPO_TOML:?set it to the text of repo.toml}
      MIRROR_KEY: ${MIRROR_KEY:?set it to the text of your key}
      SLIPWAY_REPO: env:REPO_TOML
      SLIPWAY_KEY: env:MIRROR_KEY
      SLIPWAY_ADVERTISE: http://mirror.example.org:8080
      SLIPWAY_SPONSOR: Example University
      SLIPWAY_COUNTRY: "NO"
      SLIPWAY_CONTACT: mirrors@example.org
      SLIPWAY_MONTHLY_LIMIT: 2TB

volumes:
  data:
