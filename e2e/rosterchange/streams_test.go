package rosterchange

// savesOnce says that a report keeps its first receipt, of whichever roster was in force when that was given.
const savesOnce = true
