// Encodes the titles that the test files share. Otherwise several files would each encode them beside the first pages.
import { findProgram } from "./browser.js";
import { makeSampleTitle } from "./cluster.js";
import { encodeAllTitles } from "./site/titles.js";

if (findProgram(["ffmpeg"])) await Promise.all([makeSampleTitle(), encodeAllTitles()]);
