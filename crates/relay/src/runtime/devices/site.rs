//! The web app's files. They are read once, so no request reaches the disk or can name a path on it.

use std::collections::HashMap;
use std::path::Path;
use std::{fs, io};

use bytes::Bytes;

use crate::config::Web;
use crate::file::FileError;

/// `web/index.html` says the same, for hosts that cannot set headers, but a page cannot speak for
/// its workers or forbid being framed.
const POLICY: &str = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; \
    img-src 'self' blob:; manifest-src 'self'; worker-src 'self'; \
    connect-src 'self' wss: ws://127.0.0.1:* ws://localhost:*; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

#[derive(Default)]
pub(crate) struct Site {
    /// Whether to speak HTTP without TLS to whoever begins so.
    pub(super) plain: bool,
    /// By the path in a request.
    files: HashMap<String, Bytes>,
}

impl Site {
    pub(in crate::runtime) fn load(web: &Web) -> Result<Self, FileError> {
        let mut site = Self { plain: web.plain, ..Self::default() };
        if let Some(root) = &web.root {
            site.add(root, "").map_err(|error| FileError::invalid(root, error))?;
        }
        Ok(site)
    }

    /// The head and body of the response, if there is such a file.
    pub(in crate::runtime) fn get(
        &self,
        target: &str,
        takes_gzip: bool,
    ) -> Option<(String, Bytes)> {
        let path = target.split('?').next().filter(|path| *path != "/").unwrap_or("/index.html");
        let (body, encoding) = match self.files.get(&format!("{path}.gz")).filter(|_| takes_gzip) {
            Some(packed) => (packed, "Content-Encoding: gzip\r\n"),
            None => (self.files.get(path)?, ""),
        };
        // An asset's name has its hash in it.
        let cache =
            if path.starts_with("/assets/") { "max-age=31536000, immutable" } else { "no-cache" };
        let head = format!(
            "HTTP/1.1 200 OK\r\nContent-Type: {}\r\nContent-Length: {}\r\n{encoding}\
             Vary: Accept-Encoding\r\nCache-Control: {cache}\r\n\
             Content-Security-Policy: {POLICY}\r\nX-Content-Type-Options: nosniff\r\n\
             Referrer-Policy: no-referrer\r\nConnection: close\r\n\r\n",
            media_type(path),
            body.len(),
        );
        Some((head, body.clone()))
    }

    fn add(&mut self, folder: &Path, prefix: &str) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let name = format!("{prefix}/{}", entry.file_name().display());
            if entry.file_type()?.is_dir() {
                self.add(&entry.path(), &name)?;
            } else {
                self.files.insert(name, fs::read(entry.path())?.into());
            }
        }
        Ok(())
    }
}

fn media_type(path: &str) -> &'static str {
    match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript",
        Some("css") => "text/css",
        Some("txt") => "text/plain; charset=utf-8",
        Some("wasm") => "application/wasm",
        Some("svg") => "image/svg+xml",
        Some("png") => "image/png",
        Some("webmanifest") => "application/manifest+json",
        _ => "application/octet-stream",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_files_under_the_root_are_served() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir_all(dir.path().join("dist/assets")).unwrap();
        for name in ["node.key", "dist/index.html", "dist/assets/a.js", "dist/assets/a.js.gz"] {
            fs::write(dir.path().join(name), name).unwrap();
        }
        let web = Web { root: Some(dir.path().join("dist")), ..Web::default() };
        let site = Site::load(&web).unwrap();
        let body = |target, takes_gzip| site.get(target, takes_gzip).map(|(_, body)| body);
        assert_eq!(body("/?from=home", true).unwrap(), "dist/index.html");
        assert_eq!(body("/assets/a.js", true).unwrap(), "dist/assets/a.js.gz");
        assert_eq!(body("/assets/a.js", false).unwrap(), "dist/assets/a.js");
        assert_eq!((body("/../node.key", true), body("/assets", true)), (None, None));
    }
}
