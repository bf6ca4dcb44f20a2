// The process stays alive while a caller waits for a gateway, and never for a connection's sake. So a stream that nobody reads lets it end.
const timer = setInterval(() => {}, 2 ** 30).unref();
let waiting = 0;

/** Keeps the process alive until a promise has settled. */
export async function alive<Result>(work: Promise<Result>): Promise<Result> {
  if (waiting++ === 0) timer.ref();
  try {
    return await work;
  } finally {
    if (--waiting === 0) timer.unref();
  }
}
