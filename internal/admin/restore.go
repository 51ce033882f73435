package admin

// HeaderRestore names the header with the sender's config.Restore. A caller sends it if its configuration has
// a restore, and a broker sends it in every response.
const HeaderRestore = "Chunkpay-Restore"

// HeaderOverride names the header with the config.ShardGenerations of the caller's configuration, if that records an override.
const HeaderOverride = "Chunkpay-Override"
