package admin

// PathSavings answers with a savings.Report.
const PathSavings = "/v1/savings"
