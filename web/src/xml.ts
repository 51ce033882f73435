/**
 * Returns an element whose children are the top elements of an MPD or of a remote element, which may have several.
 * Like the players' parsers, it accepts undeclared prefixes and unescaped ampersands.
 */
export function parseXml(text: string): Element {
  const prefixes = new Set(text.match(/[<\s](?!xml)[a-z_][\w.-]*(?=:)/gi)?.map((match) => match.slice(1)));
  const declarations = [...prefixes].map((prefix) => ` xmlns:${prefix}="urn:${prefix}"`).join("");
  const body = text
    .replace(/<\?xml[^>]*>|<!DOCTYPE[^>]*>/g, "")
    .replace(/<!\[CDATA\[[^]*?(?:\]\]>|$)|&(?!#\w+;|(?:amp|lt|gt|quot|apos);)/g, (match) =>
      match === "&" ? "&amp;" : match,
    );
  return new DOMParser().parseFromString(`<root${declarations}>${body}</root>`, "application/xml").documentElement;
}
