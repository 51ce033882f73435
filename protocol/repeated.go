package protocol

// RepeatedHeader is "true" in the HTTP response to a request that the gateway has sent to the ledger twice.
// The first copy may have taken effect, which RedeemResult.CreditedCount then omits.
const RepeatedHeader = "Chunkpay-Repeated"
