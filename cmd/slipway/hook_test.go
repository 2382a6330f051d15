package main

func init() {
	commandsWithNoFiles = append(commandsWithNoFiles, "hook dnf4")
	commandsThatServe = append(commandsThatServe, "hook libalpm") // as tested in package hook
}
