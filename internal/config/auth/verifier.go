package auth

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/protocol"
)

// maxClockSkew is how far the issuer's clock may run ahead.
const maxClockSkew = 2 * time.Minute

// Rules describe the tokens that a Verifier accepts.
type Rules struct {
	Issuer, Audience string
	// OtherAudiences are accepted like Audience.
	OtherAudiences []string
	// RefusedAudience, unless it is empty, refuses a token that names it, whichever other audiences the token has.
	RefusedAudience string
	// RefusesUnverifiedEmail refuses a subject from the claim "email" if the issuer states that it has not verified it.
	RefusesUnverifiedEmail bool
	// GroupsClaim, unless it is empty, names the claim that lists the subject's groups.
	GroupsClaim string
	// SubjectClaim names the claim that identifies the account. The default is "sub".
	SubjectClaim string
	// TitlesClaim names the claim that lists the allowed titles; a token without it
	// then allows none. By default, "titles" and every claim that ends in ":titles" or
	// "/titles" restrict the titles, because hosted issuers put custom claims in a namespace.
	TitlesClaim string
}

// Verifier checks tokens against a key set. It accepts RS256, ES256 and EdDSA, and
// is safe for concurrent use.
type Verifier struct {
	KeySet
	// ReadClock returns the time against which tokens expire. It may be replaced before the first use.
	ReadClock func() time.Time
	rules     Rules
	parser    *jwt.Parser
}

// NewVerifier returns a Verifier for the tokens that keys have signed.
func NewVerifier(keys KeySet, rules Rules) *Verifier {
	v := &Verifier{KeySet: keys, ReadClock: time.Now, rules: rules}
	v.parser = jwt.NewParser(
		jwt.WithValidMethods([]string{"RS256", "ES256", "EdDSA"}), jwt.WithExpirationRequired(),
		jwt.WithIssuer(rules.Issuer), jwt.WithAudience(append([]string{rules.Audience}, rules.OtherAudiences...)...), jwt.WithLeeway(maxClockSkew),
		jwt.WithTimeFunc(func() time.Time { return v.ReadClock() }),
	)
	return v
}

// VerifyToken returns the claims of token, or a refusal that names the cause. With a
// remote key set, it may wait for a few seconds.
func (v *Verifier) VerifyToken(token string) (*Claims, *protocol.Error) {
	if len(token) > protocol.MaxLoginTokenSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "token has %d bytes, maximum %d", len(token), protocol.MaxLoginTokenSize)
	}
	content, err := v.parseToken(token)
	claims := new(Claims)
	// The parser has reported an invalid expiry in err.
	claims.ExpiresAt, _ = content.GetExpirationTime()
	claims.IssuedAt, _ = content.GetIssuedAt() // The claim is optional, so an invalid one counts as absent.
	if err == nil && !v.ReadClock().Before(claims.ExpiresAt.Time) {
		// The leeway is for nbf. A gateway enforces the exact expiry on open connections.
		err = jwt.ErrTokenExpired
	} else if notBefore, _ := content["nbf"].(float64); err == nil && notBefore > float64(v.ReadClock().Add(maxClockSkew).Unix()+1) {
		// The parser converts the number to an integer, in which a large one becomes a time in the past.
		err = jwt.ErrTokenNotValidYet
	} else if err == nil {
		err = v.readClaims(content, claims)
	}
	switch {
	case err == nil:
		return claims, nil
	case errors.Is(err, errKeysUnavailable):
		return nil, &protocol.Error{
			Reason: protocol.CodeUnavailable, RetryAfterMillis: uint32(minFetchInterval.Milliseconds()),
			Message: "the token's key cannot be fetched from its issuer",
		}
	case errors.Is(err, jwt.ErrTokenExpired):
		return nil, protocol.Errorf(protocol.CodeLoginExpired, "token expired at %s", claims.ExpiresAt.UTC().Format(time.RFC3339))
	case errors.Is(err, jwt.ErrTokenNotValidYet):
		return nil, protocol.Errorf(protocol.CodeUnauthenticated, "token's nbf is more than %v after the service's time, %s",
			maxClockSkew, v.ReadClock().UTC().Format(time.RFC3339))
	default:
		return nil, protocol.Errorf(protocol.CodeUnauthenticated, "%v", err)
	}
}

// FindExpiredSubject returns the subject of token if its expiry is the only cause of refusal, which VerifyToken has
// returned for it. Otherwise it returns "", since anybody may have written the subject.
func (v *Verifier) FindExpiredSubject(token string, refusal *protocol.Error) string {
	if refusal.Reason != protocol.CodeLoginExpired {
		return ""
	}
	var claims Claims
	content, err := v.parseToken(token)
	if errors.Is(err, jwt.ErrTokenInvalidIssuer) || errors.Is(err, jwt.ErrTokenInvalidAudience) ||
		errors.Is(err, jwt.ErrTokenRequiredClaimMissing) || err != nil && !errors.Is(err, jwt.ErrTokenExpired) ||
		v.readClaims(content, &claims) != nil {
		return ""
	}
	return claims.Subject
}

// parseToken refuses a signature only with keys that are more recent than the call. The
// issuer may have just added the key, or replaced another under the same ID.
func (v *Verifier) parseToken(token string) (jwt.MapClaims, error) {
	content := jwt.MapClaims{}
	_, err := v.parser.ParseWithClaims(token, content, v.findKey)
	if errors.Is(err, jwt.ErrTokenSignatureInvalid) || errors.Is(err, jwt.ErrTokenUnverifiable) && !errors.Is(err, errKeysUnavailable) {
		if err = v.waitForRefresh(); err == nil {
			_, err = v.parser.ParseWithClaims(token, content, v.findKey)
		}
	}
	return content, err
}

func (v *Verifier) readClaims(content jwt.MapClaims, claims *Claims) error {
	audiences, _ := content.GetAudience() // The parser has checked the claim.
	if v.rules.RefusedAudience != "" && slices.Contains(audiences, v.rules.RefusedAudience) {
		return fmt.Errorf("token has the audience %q, so it is a viewer's", v.rules.RefusedAudience)
	}
	subjectClaim := cmp.Or(v.rules.SubjectClaim, "sub")
	claims.Subject, _ = content[subjectClaim].(string)
	if err := ValidateSubject(claims.Subject); err != nil {
		return fmt.Errorf("claim %q must be a string: %w", subjectClaim, err)
	}
	// The JSON decoder turns all invalid text into this character, so two subjects could share an account.
	if strings.ContainsRune(claims.Subject, utf8.RuneError) {
		return fmt.Errorf("claim %q is not valid Unicode", subjectClaim)
	}
	// Some issuers send this claim as a string.
	if v.rules.RefusesUnverifiedEmail && subjectClaim == "email" && fmt.Sprint(content["email_verified"]) == "false" {
		return errors.New(`claim "email_verified" is false, so claim "email" may name another person`)
	}
	if v.rules.GroupsClaim != "" {
		return readGroups(content, v.rules.GroupsClaim, claims)
	}
	// Issuers use this name for their own purposes. A value of another form grants no role.
	roleNames, _ := readList(content["roles"])
	for _, name := range roleNames {
		claims.Roles = append(claims.Roles, Role(name))
	}
	claims.Restore, _ = content["restore"].(string)
	for name, value := range content {
		if value == nil || !v.isTitlesClaim(name) {
			continue
		}
		titles, err := readList(value)
		if err != nil {
			return fmt.Errorf("claim %q: %w", name, err)
		}
		claims.Titles = slices.DeleteFunc(titles, func(title string) bool { return !claims.AllowsTitle(title) })
	}
	if claims.Titles == nil && v.rules.TitlesClaim != "" {
		claims.Titles = []string{}
	}
	return nil
}

// readGroups takes a string for the name of one group. Whoever can create a group could otherwise
// put a comma and the name of another group in its name.
func readGroups(content jwt.MapClaims, claimName string, claims *Claims) (err error) {
	switch value := content[claimName].(type) {
	case nil:
	case string:
		claims.Groups = []string{value}
	default:
		if claims.Groups, err = readList(value); err != nil {
			return fmt.Errorf("claim %q: %w", claimName, err)
		}
	}
	return nil
}

func (v *Verifier) isTitlesClaim(name string) bool {
	if v.rules.TitlesClaim != "" {
		return name == v.rules.TitlesClaim
	}
	return name[strings.LastIndexAny(name, ":/")+1:] == "titles"
}

// readList returns the strings of an array. Some issuers allow only strings as custom
// claims, so it also reads a list in brackets or a comma-separated list from a string.
// Without an error, the result is not nil.
func readList(value any) ([]string, error) {
	items := []string{}
	switch value := value.(type) {
	case []any:
		for index, element := range value {
			item, isString := element.(string)
			if !isString {
				return nil, fmt.Errorf("element %d is not a string", index)
			}
			items = append(items, item)
		}
	case string:
		if value = strings.TrimSpace(value); strings.HasPrefix(value, "[") {
			return readBracketedList(value)
		}
		for item := range strings.SplitSeq(value, ",") {
			items = append(items, strings.TrimSpace(item))
		}
	default:
		return nil, errors.New("the value is neither an array nor a string")
	}
	return items, nil
}

// readBracketedList reads a JSON array, or the form [a,b] in which Amazon Cognito passes on an
// attribute with several values. Cognito URL-encodes each value, so its form has no quotation mark.
func readBracketedList(text string) ([]string, error) {
	items := []string{}
	if strings.Contains(text, `"`) {
		err := json.Unmarshal([]byte(text), &items)
		return items, err
	}
	list, isClosed := strings.CutSuffix(text[1:], "]")
	if !isClosed {
		return nil, errors.New("the list starts with [, but does not end with ]")
	}
	for encoded := range strings.SplitSeq(list, ",") {
		item, err := url.QueryUnescape(strings.TrimSpace(encoded))
		if err != nil {
			return nil, err
		}
		if item != "" {
			items = append(items, item)
		}
	}
	return items, nil
}
