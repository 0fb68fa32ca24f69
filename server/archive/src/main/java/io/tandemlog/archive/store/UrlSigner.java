package io.tandemlog.archive.store;

/**
 * Creates URLs that let a {@link UrlClient} transfer one object for some minutes, without the
 * store's credentials. Such a URL must not appear in a log or an error. The methods may block.
 */
public interface UrlSigner {
  String signUpload(String name);

  String signDownload(String name);
}
